#!/usr/bin/env bash
# Runs one step of a multi-machine benchmark on this host. See docs/internals/benchmarks.md.
set -euo pipefail

print_usage() {
  cat <<'USAGE'
Usage: RUN_DIRECTORY/host.sh HOST DATA_DIRECTORY OUTPUT_DIRECTORY ACTION [ARGUMENT...]

HOST is this host's name in RUN_DIRECTORY/hosts. An action does nothing on a host that lacks its
role, so every host can run the same command. Processes start in the background, and log to
OUTPUT_DIRECTORY/NAME.log. OPTIONs go to the flipstore command.

  start [OPTION...]                    start the coordinator, blob, server and echo-server processes that are not running
  build GENERATION,... [OPTION...]     builder: build this host's share of the generations
  publish STEP... [OPTION...]          publisher: swap all tables to each generation, or 'rollback'
  load RATE START DURATION [OPTION...] load: send this host's share of RATE lookups/s; warm up until epoch second START
  echo RATE START DURATION [OPTION...] load: the same, to the echo servers of this host's zone
  wait NAME                            wait for a process to end, and print the end of its log
  signal NAME SIGNAL                   send a signal to a process
  stop [NAME...]                       stop the named processes, or all, and wait for them
  inject-faults START                  run this host's part of the fault schedule in faults.sh
  report                               print the CPU time, memory and data size of each service
USAGE
}

if (($# < 4)); then
  print_usage >&2
  exit 2
fi
run_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
host=$1 data_directory=$2 output_directory=$3 action=$4
hosts_file=$run_directory/hosts
shift 4
mkdir -p "$data_directory/tmp" "$output_directory"

# shellcheck source=testing/benchmarks/multi-host/common.sh
source "$run_directory/common.sh"
# shellcheck source=testing/benchmarks/multi-host/processes.sh
source "$run_directory/processes.sh"
# shellcheck source=testing/benchmarks/multi-host/faults.sh
source "$run_directory/faults.sh"
# shellcheck source=testing/benchmarks/multi-host/scenarios/fleet.sh
source "$run_directory/scenario.sh"

zone=$(awk -v host="$host" '$1 == host { print $2 }' "$hosts_file")
[[ -n $zone ]] || exit_with_error "Host '$host' is not in $hosts_file"
admin_options=(--config "$run_directory/config/admin.yaml" "${dataset_options[@]}")

start_services() {
  local options=(--config "$run_directory/config/nodes/$host/node.yaml" "$@")
  $is_tls_enabled || options+=(--insecure)
  if has_role coordinator; then
    start_flipstore coordinator "" coordinator "${options[@]}" --data-dir "$data_directory/coordinator" \
      --id "coordinator-$(get_role_index coordinator)" --listen "$listen_host"
  fi
  if has_role blob; then
    start_flipstore blob "" blob-service "${options[@]}" --data-dir "$data_directory/blob" \
      --listen "$listen_host:$blob_port"
  fi
  if has_role server; then
    start_flipstore server "$server_java_options" server "${options[@]}" --data-dir "$data_directory/server" \
      --id "$host" --zone "$zone" --listen "$listen_host:$server_port" --advertise "$host"
    start_flipstore echo-server "-XX:+UseSerialGC -Xmx64m" bench echo server --insecure \
      --listen "$listen_host:$echo_port"
  fi
}

# Usage: start_load NAME RATE START DURATION [OPTION...]
start_load() {
  (($# >= 4)) || exit_with_error "Action '$1' needs RATE, START and DURATION"
  local name=$1 command
  if [[ $name == echo ]]; then
    command=(echo load "$(join_addresses "$echo_port" server "$zone")")
  else
    command=(load "${admin_options[@]}")
  fi
  start_flipstore "$name" "$load_java_options" bench "${command[@]}" --zone "$zone" \
    --clients-per-zone "$clients_per_host" --rate "$(($2 / $(count_hosts load)))" \
    --start-at "$3" --duration "$4" --history "$output_directory/history" "${@:5}"
}

listen_host=${FLIPSTORE_LISTEN_HOST:-0.0.0.0}
case $action in
  start) start_services "$@" ;;
  build)
    has_role builder || exit 0
    start_flipstore build "-XX:+UseParallelGC -Djava.io.tmpdir=$data_directory/tmp" bench generate \
      "${admin_options[@]}" "${build_options[@]}" \
      --shards "$(count_hosts builder)" --shard "$(get_role_index builder)" --generation "$@"
    ;;
  publish)
    has_role publisher || exit 0
    start_flipstore publish "-XX:+UseParallelGC -Djava.io.tmpdir=$data_directory/tmp" bench publish \
      "${admin_options[@]}" "${build_options[@]}" --history "$output_directory/history" "$@"
    ;;
  load | echo)
    has_role load || exit 0
    start_load "$action" "$@"
    ;;
  wait)
    wait_for_process "${1:?NAME is missing}"
    [[ ! -f $output_directory/$1.log ]] || tail -n 3 "$output_directory/$1.log"
    ;;
  signal) send_signal "${1:?NAME is missing}" "${2:?SIGNAL is missing}" ;;
  stop)
    (($# > 0)) || set -- load echo build publish echo-server server coordinator blob
    stop_processes "$@"
    ;;
  inject-faults) inject_faults "${1:?START is missing}" </dev/null >>"$output_directory/faults.log" 2>&1 & ;;
  report) for name in coordinator blob server load; do report_process "$name"; done ;;
  *)
    print_usage >&2
    exit 2
    ;;
esac
