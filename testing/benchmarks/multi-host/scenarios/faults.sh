# shellcheck shell=bash disable=SC2034 # Variables are read by prepare-run.sh and host.sh.
# Many short swaps under random faults. Downloads are slow, so that faults hit swaps in progress.

dataset_options=(--keys 3000000 --tables 2)
build_options=(--partitions 16)
settings=(swap.deadline=3m swap.repair_grace_period=20s server.transfer_rate=20MB)
server_java_options="-Xmx256m"
load_java_options="-Xms1g -Xmx1g"
clients_per_host=4
