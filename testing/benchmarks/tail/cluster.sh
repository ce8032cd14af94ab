# shellcheck shell=bash disable=SC2154 # measure-tail sets the variables.
# The cluster and the network of measure-tail. A client's group id gives its zone. A packet with mark 1 or 2 is
# routed through the delay line of that number.

declare -A zone_group_ids=([a]=61001 [b]=61002 [c]=61003)
all_cores=$(taskset -cp $$ | sed 's/.*: //')
directory=
trap 'stop_cluster; remove_disk_limit; stop_child_processes $$' EXIT

stop_process_tree() {
  kill -STOP "$1" 2>/dev/null || true
  stop_child_processes "$1"
  disown "$1" 2>/dev/null || true
  kill -KILL "$1" 2>/dev/null || true
}

stop_child_processes() {
  local pid
  for pid in $(pgrep -P "$1"); do
    stop_process_tree "$pid"
  done
}

# Arguments: the mark, and the delay in microseconds.
create_delay_line() {
  ip tuntap add "delay$1" mode tun
  ip link set "delay$1" txqueuelen 10000 up
  ip rule add preference "$1" iif lo fwmark "$1" table "$1"
  ip route add default dev "delay$1" table "$1"
  run_class DelayLine "delay$1" "$2" &
}

create_network() {
  local scope
  ip link set lo up
  for scope in all default; do
    sysctl -q "net.ipv4.conf.$scope."{route_localnet=1,accept_local=1,rp_filter=0}
  done
  ip rule add preference 100 table local
  ip rule delete preference 0
  create_delay_line 1 500
  create_delay_line 2 12000
}

# Prints the field $2 of the nodes that match the condition $1.
query_nodes() {
  jq -r ".nodes[] | select($1) | $2" "$directory/cluster.json"
}

query_ports() {
  query_nodes "$1" '.address | sub(".*:"; "")' | paste -sd ,
}

separate_zones() {
  local zone
  nft flush ruleset
  nft add table ip tail
  nft add chain ip tail zones '{ type route hook output priority 0; }'
  nft add chain ip tail delays '{ type route hook output priority 1; }'
  # A packet that is dropped on output would be reported to its sender.
  nft add chain ip tail drops '{ type filter hook input priority 0; }'
  for zone in a b c; do
    nft add rule ip tail zones tcp flags == syn meta skgid "${zone_group_ids[$zone]}" \
      tcp dport "{ $(query_ports ".role == \"server\" and .zone != \"$zone\"") }" ct mark set 1
  done
  nft add rule ip tail zones ct mark 1 meta mark set 1
}

# Starts $1 servers per zone without record caches. Those named in $2... keep their files on disk, the others in memory.
start_cluster() {
  local server
  stop_cluster
  directory=$(mktemp -d -p /dev/shm)
  disk_directory=$(mktemp -d -p "${DISK_DIRECTORY:-/var/tmp}")
  export FLIPSTORE_CONFIG=$directory/client.yaml
  "$flipstore" local start --dir "$directory" --servers-per-zone $(($1 * groups_per_zone)) --groups-per-zone "$groups_per_zone" \
    --coordinators 1 --set lookup.cache_size=0 --set lookup.threads=2 2>&1 >/dev/null | sed /^Starting/d >&2
  if (($# > 1)); then
    "$flipstore" local stop --dir "$directory" >/dev/null
    for server in "${@:2}"; do
      mv "$directory/node-data/$server" "$disk_directory"
      ln -s "$disk_directory/$server" "$directory/node-data/$server"
    done
    "$flipstore" local start --dir "$directory" &>>"$directory/log"
  fi
  separate_zones
  "$flipstore" bench publish 1 --keys "$key_count" --partitions 48 &>>"$directory/log"
}

stop_cluster() {
  taskset -cp "$all_cores" $$ >/dev/null
  if [[ -n $directory ]]; then
    query_nodes true .pid | xargs kill -KILL 2>/dev/null || true
    "$flipstore" local stop --dir "$directory" &>/dev/null || true
    rm -rf "$directory" "$disk_directory"
    directory=
  fi
}

# Gives the servers core 0, and the processes that this script starts later all other cores.
pin_servers_to_one_core() {
  # Compiles the servers' code while they still have every core.
  measure_capacity 64 >/dev/null
  query_nodes '.role == "server"' .pid | xargs -n 1 taskset -acp 0 >/dev/null
  taskset -cp "1-$(($(nproc) - 1))" $$ >/dev/null
}

count_server_requests() {
  query_nodes '.role == "server"' '"http://127.0.0.1:\(.address | sub(".*:"; "") | tonumber + 1)/metrics"' |
    xargs curl --silent --fail | awk '/^flipstore_server_lookups_total/ { sum += $2 } END { printf "%d", sum }'
}
