# shellcheck shell=bash disable=SC2154 # measure-tail sets the variables.
# The faults of measure-tail. Each inject function keeps its fault until the epoch second $1, and then removes it.

disk_cgroup=

get_faulty_pid() {
  query_nodes ".id == \"$faulty_server\"" .pid
}

get_faulty_port() {
  query_ports ".id == \"$faulty_server\""
}

# Applies the nftables statement $2... to the packets from and to the ports $1.
add_fault_rules() {
  nft "add rule ip tail drops tcp sport $*; add rule ip tail drops tcp dport $*"
}

clear_fault_rules() {
  nft 'flush chain ip tail drops; flush chain ip tail delays'
}

remove_disk_limit() {
  local pid
  if [[ -n $disk_cgroup ]]; then
    while read -r pid; do
      echo "$pid" >"$disk_cgroup/../cgroup.procs"
    done <"$disk_cgroup/cgroup.procs"
    rmdir "$disk_cgroup"
    disk_cgroup=
  fi
}

inject_none() {
  sleep_until "$1"
}

inject_slow_disk() {
  local device reads_per_second=$((zone_rate / servers_per_zone / groups_per_zone / 4))
  device=$(findmnt --noheadings --raw --output MAJ:MIN --target "$disk_directory")
  if [[ -d /sys/fs/cgroup/blkio ]]; then
    disk_cgroup=$(mktemp -d -p "/sys/fs/cgroup/blkio$(sed -n 's/^[0-9]*:blkio://p' /proc/self/cgroup)")
    echo "$device $reads_per_second" >"$disk_cgroup/blkio.throttle.read_iops_device"
  else
    disk_cgroup=$(mktemp -d -p /sys/fs/cgroup)
    echo "$device riops=$reads_per_second" >"$disk_cgroup/io.max"
  fi
  get_faulty_pid >"$disk_cgroup/cgroup.procs"
  sleep_until "$1"
  remove_disk_limit
}

inject_delay() {
  nft add rule ip tail delays tcp sport "$(get_faulty_port)" meta mark set 2
  sleep_until "$1"
  clear_fault_rules
}

inject_loss() {
  add_fault_rules "$(get_faulty_port)" numgen random mod 100 '<' 5 drop
  sleep_until "$1"
  clear_fault_rules
}

inject_cut_off() {
  add_fault_rules "$(get_faulty_port)" drop
  sleep_until $(($1 - 4))
  clear_fault_rules
  sleep_until "$1"
}

# Stops the server for about 12 ms of every 50.
inject_stalls() {
  local pid
  pid=$(get_faulty_pid)
  while ((EPOCHSECONDS < $1)); do
    kill -STOP "$pid"
    sleep 0.011
    kill -CONT "$pid"
    sleep 0.037
  done
}

inject_pause() {
  kill -STOP "$(get_faulty_pid)"
  sleep_until $(($1 - 4))
  kill -CONT "$(get_faulty_pid)"
  sleep_until "$1"
}

inject_kill() {
  kill -KILL "$(get_faulty_pid)"
  sleep_until $(($1 - 7))
  "$flipstore" local restart "$faulty_server" --dir "$directory" &>>"$directory/log"
  sleep_until "$1"
}

# Restarts each server of zone a, and continues to the end of a 10-second window.
inject_rolling_restart() {
  local server
  for server in $(query_nodes '.role == "server" and .zone == "a"' .id); do
    "$flipstore" local restart "$server" --dir "$directory" &>>"$directory/log"
  done
  sleep_until $(($1 + (EPOCHSECONDS + 11 - $1) / 10 * 10))
}
