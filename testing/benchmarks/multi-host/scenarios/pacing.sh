# shellcheck shell=bash disable=SC2034 # Variables are read by prepare-run.sh and host.sh.
# One server in each of two zones: 2 GB per server and version, and no group to steer lookups to.

dataset_options=(--keys 40000000)
build_options=()
settings=(swap.groups_per_zone=1)
server_java_options="-Xmx512m"
load_java_options="-Xms1g -Xmx1g -XX:+AlwaysPreTouch"
clients_per_host=1
