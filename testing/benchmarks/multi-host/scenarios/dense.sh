# shellcheck shell=bash disable=SC2034 # Variables are read by prepare-run.sh and host.sh.
# 12 servers in 3 zones: 5 GB per server and version, about ten times a server's memory.

dataset_options=(--keys 200000000)
build_options=()
settings=()
server_java_options="-Xms192m -Xmx192m"
load_java_options="-Xms1g -Xmx1g -XX:+AlwaysPreTouch"
clients_per_host=1
