# shellcheck shell=bash disable=SC2034 # Variables are read by prepare-run.sh and host.sh.
# 30 servers with one copy per zone and TLS: 20 tables, 2 billion keys, 100 GB per generation.
# Give every build, publish and load step the same --changed-percent.

is_tls_enabled=true
dataset_options=(--keys "${KEY_COUNT:-2000000000}" --tables 20)
build_options=()
settings=(swap.groups_per_zone=1)
server_java_options=""
load_java_options="-Xms4g -Xmx4g -XX:+AlwaysPreTouch"
clients_per_host=2
