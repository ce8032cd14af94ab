# shellcheck shell=bash disable=SC2034 # Variables are read by prepare-run.sh and host.sh.
# Up to 1,000 machines: 20 tables, 2 billion keys, 100 GB per generation.

dataset_options=(--keys 2000000000 --tables 20)
build_options=()
settings=()
server_java_options="-XX:+UseG1GC -XX:MaxGCPauseMillis=2 -Xms512m -Xmx512m"
load_java_options="-Xms1g -Xmx1g -XX:+AlwaysPreTouch"
clients_per_host=1
