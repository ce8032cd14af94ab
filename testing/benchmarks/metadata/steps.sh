# shellcheck shell=bash disable=SC2154 # Variables are set by measure-metadata.
# The steps of measure-metadata.

# shellcheck source=tools/distribution/src/main/libexec/select-jdk.sh
source "$run_directory/flipstore/libexec/select-jdk.sh"
select_jdk
flipstore=$run_directory/flipstore/bin/flipstore
host=${hosts[host_index]}
zones=(a b c)
dataset=(--tables "$table_count" --keys $((table_count * partition_count * 10)))
history=$data_directory/history
export FLIPSTORE_CONFIG=$run_directory/config/admin.yaml
mkdir -p "$data_directory/logs"

read_millis() { echo $((${EPOCHREALTIME/[.,]/} / 1000)); }

get_pid() { cat "$data_directory/logs/$1.pid"; }

# Usage: start_process NAME JAVA_OPTIONS ARGUMENT...
start_process() {
  FLIPSTORE_JAVA_OPTIONS=$2 MALLOC_ARENA_MAX=2 nohup "$flipstore" "${@:3}" </dev/null >>"$data_directory/logs/$1.log" 2>&1 &
  echo $! >"$data_directory/logs/$1.pid"
  disown
}

start_node() {
  start_process "$@" --config "$run_directory/config/node.yaml" --insecure --data-dir "$data_directory/$1"
}

# A compiler thread that exited would take its CPU time out of the JIT's share.
start_coordinator() {
  start_node "coordinator-$1" "-Xmx2g -XX:-UseDynamicNumberOfCompilerThreads ${COORDINATOR_JAVA_OPTIONS:-}" \
    coordinator --id "coordinator-$1"
}

# Only server-0 has the default collector and compiler. It has one event loop, which the probe observes.
start_server() {
  local options="-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 -Xms16m"
  options+=" -Xmx$((100 + 2 * table_count + 60 * table_count * group_count / server_count))m"
  options+=" -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0"
  (($1 > 0)) || options=-Xmx2g
  start_node "server-$1" "$options" server --id "server-$1" --zone "${zones[$1 % 3]}" \
    --listen "$(get_server_address "$1")" --set lookup.threads=1 --set lookup.cache_size=2MiB \
    --set lookup.warm_up_lookups=0
}

# Usage: wait_until COMMAND...
wait_until() {
  local deadline=$((SECONDS + 1800))
  until "$@" >/dev/null; do
    ((SECONDS < deadline)) || { echo "error: timeout of $*" >&2 && exit 1; }
    sleep "${poll_seconds:-0.05}"
  done
}

# Usage: call_coordinator INDEX PATH
call_coordinator() {
  curl --silent --fail --noproxy '*' --max-time 3 "http://$(get_coordinator_address "$1")/$2" \
    --header @<(echo "Authorization: Bearer $(<"$run_directory/config/admin.token")")
}

# Sets leader. Does not ask the coordinator with index $1.
find_leader() {
  for leader in 0 1 2; do
    [[ $leader == "${1:-}" || $(call_coordinator "$leader" v1/coordinator) != *'"leader"'* ]] || return 0
  done
  return 1
}

# Usage: check_status JQ_CONDITION [EXCLUDED_COORDINATOR]
check_status() { find_leader "${2:-}" && [[ $(call_coordinator "$leader" v1/status | jq "$1") == true ]]; }

are_all_live() { check_status "[.zones[].live_server_count] | add == $server_count" "${1:-}"; }

wait_until_downloaded() { poll_seconds=1 wait_until check_status '[.servers[].pending_bytes] | add == 0'; }

# Prints the CPU time of a process, of its JIT compiler threads and of its garbage collector threads.
read_cpu_millis() {
  local pid
  pid=$(get_pid "$1")
  { cat "/proc/$pid/stat" "/proc/$pid"/task/*/stat 2>/dev/null || true; } | awk -v tick="$(getconf CLK_TCK)" '{
    kind = NR == 1 ? "all" : /\(C[12] Compiler/ ? "jit" : /\((GC Thread|G1 )/ ? "gc" : "other"
    sub(/.*\) /, ""); millis[kind] += ($12 + $13) * 1000 / tick }
    END { printf "%d %d %d", millis["all"], millis["jit"], millis["gc"] }'
}

read_histograms() { call_coordinator "$leader" metrics | grep -E '^flipstore_coordinator_(commit|decision)_seconds_bucket'; }

# Usage: print_leader_load LABEL START_MILLIS START_CPU_MILLIS START_HISTOGRAMS
print_leader_load() {
  local millis=$(($(read_millis) - $2))
  echo "$3 $(read_cpu_millis "coordinator-$leader")" | awk -v label="$1" -v millis="$millis" '{
    printf "%s: %d ms, leader %.2f cores (JIT %.2f, GC %.2f)\n",
      label, millis, ($4 - $1) / millis, ($5 - $2) / millis, ($6 - $3) / millis }'
  paste <(echo "$4") <(read_histograms) | awk '{
    split($1, parts, /[_"]/); name = parts[3]; count = $4 - $2 - totals[name]; totals[name] += count
    if (count > 0) lines[name] = lines[name] " <=" parts[6] ":" count }
    END { for (name in lines) print "  " name " seconds" lines[name] }'
}

# Usage: measure_leader LABEL COMMAND...
measure_leader() {
  local start
  wait_until find_leader
  start=("$(read_millis)" "$(read_cpu_millis "coordinator-$leader")" "$(read_histograms)")
  "${@:2}" >>"$data_directory/logs/commands.log" 2>&1 || { tail -n 5 "$data_directory/logs/commands.log" >&2 && exit 1; }
  print_leader_load "$1" "${start[@]}"
}

publish_generation() { "$flipstore" bench publish "$1" "${dataset[@]}" --partitions "$partition_count" --history "$history"; }

build_generations() { "$flipstore" bench generate "${dataset[@]}" --partitions "$partition_count" --generation "$@"; }

# Usage: stage_builds JSON
stage_builds() {
  jq -r '.. | objects | select(.build_id) | "\(.table) \(.build_id)"' <<<"$1" | xargs -L 1 -P 4 "$flipstore" stage
  wait_until_downloaded
}

print_resources() {
  local pid
  pid=$(get_pid "$1")
  echo "$1: live heap $("$JAVA_HOME/bin/jcmd" "$pid" GC.class_histogram | awk '/^Total/ { printf "%d", $3 / 1e6 }') MB," \
    "resident $(awk '/^VmRSS/ { printf "%d", $2 / 1e3 }' "/proc/$pid/status") MB," \
    "$(find "/proc/$pid/fd" -mindepth 1 2>/dev/null | wc -l) descriptors"
}

run_probe() {
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    ${probe_option:+"$probe_option"} -Dslf4j.internal.verbosity=ERROR \
    -cp "$data_directory/probe.jar:$("$flipstore" classpath)" RoutingProbe "$@"
}

# Usage: measure_failover SIGNAL
measure_failover() {
  local old_leader index start_millis cpu_millis=() histograms=() first_commit_millis all_live_millis
  wait_until are_all_live
  old_leader=$leader
  for index in 0 1 2; do
    histograms+=("$(leader=$index read_histograms)") cpu_millis+=("$(read_cpu_millis "coordinator-$index")")
  done
  start_millis=$(read_millis)
  kill -s "$1" "$(get_pid "coordinator-$old_leader")"
  wait_until check_status true "$old_leader"
  first_commit_millis=$(($(read_millis) - start_millis))
  poll_seconds=0.25 wait_until are_all_live "$old_leader"
  all_live_millis=$(($(read_millis) - start_millis))
  while (($(read_millis) - start_millis < 10000)); do sleep 0.1; done
  print_leader_load "SIG$1: first answer after $first_commit_millis ms, all servers live after $all_live_millis ms; window" \
    "$start_millis" "${cpu_millis[leader]}" "${histograms[leader]}"
  kill -KILL "$(get_pid "coordinator-$old_leader")" 2>/dev/null || true
  sleep 1
  start_coordinator "$old_leader"
  wait_until call_coordinator "$old_leader" health/ready
}

run_start() {
  local index
  if ((host_index == 0)); then for index in 0 1 2; do start_coordinator "$index"; done; fi
  if [[ " ${workers[*]} " == *" $host "* ]]; then start_node blob "" blob-service --listen "$host:$base_port"; fi
}

run_serve() {
  local index started_count=0
  if ((host_index > 0)) && ! compgen -G "$run_directory/flipstore/lib/*.jsa" >/dev/null; then
    # The first local cluster creates the class archive, which a host's servers share.
    "$flipstore" local start --dir "$data_directory/local" --base-port $((base_port - 100)) --zones 1 >/dev/null 2>&1
    "$flipstore" local stop --dir "$data_directory/local" >/dev/null
  fi
  for ((index = 0; index < server_count; index++)); do
    [[ $(get_server_address "$index") == "$host":* ]] || continue
    start_server "$index"
    ((++started_count % $(nproc) > 0)) || sleep 1.5
  done
}

run_simulate() {
  nohup "$JAVA_HOME/bin/java" -Xms6g -Xmx6g -XX:+UseParallelGC -cp "$run_directory/flipstore/lib/client/*:$run_directory/flipstore/lib/*" \
    "$run_directory/SimulatedFleet.java" "$run_directory/config/node.yaml" "$server_count" \
    $((table_count * partition_count * 3 * group_count / server_count / 15 + 1)) "$host" $((base_port + 20)) \
    </dev/null >>"$data_directory/logs/fleet.log" 2>&1 &
  echo $! >"$data_directory/logs/fleet.pid"
}

run_build() {
  local shard worker
  for worker in "${workers[@]}"; do
    wait_until curl --silent --fail --noproxy '*' "http://$worker:$((base_port + 1))/health/ready"
  done
  for shard in "${!workers[@]}"; do
    [[ ${workers[shard]} != "$host" ]] || build_generations 1,2 --shards "${#workers[@]}" --shard "$shard" \
      >"$data_directory/logs/build.log" 2>&1
  done
}

run_publish() {
  poll_seconds=1 wait_until are_all_live
  echo "$table_count tables of $partition_count partitions, $server_count servers, $((3 * group_count)) copies"
  measure_leader "First version" publish_generation 1
}

run_load() {
  local zone
  for zone in "${zones[@]}"; do
    start_process "load-$zone" "-Xmx4g -Dflipstore.client.threads=2" bench load "${dataset[@]}" --zone "$zone" \
      --clients-per-zone "$clients_per_zone" --rate 300 --warm-up 20s --duration 1h --history "$history"
  done
  sleep 20
}

run_swap() {
  local start_millis publisher_pid
  start_millis=$(read_millis)
  publish_generation 2 >>"$data_directory/logs/commands.log" 2>&1 &
  publisher_pid=$!
  sleep 10
  measure_failover KILL
  measure_leader "Rest of the swap" wait "$publisher_pid"
  echo "Swap with a failover: $(($(read_millis) - start_millis)) ms"
}

run_stage() {
  local builds
  builds=$(build_generations 3 --json 2>>"$data_directory/logs/build.log")
  measure_leader "Staging of a third version" stage_builds "$builds"
}

run_steady() {
  poll_seconds=1 wait_until are_all_live
  wait_until_downloaded
  measure_leader "Steady" sleep 10
  print_resources "coordinator-$leader"
}

run_clients() {
  "$JAVA_HOME/bin/javac" -d "$data_directory/classes" -cp "$("$flipstore" classpath)" "$run_directory/RoutingProbe.java"
  "$JAVA_HOME/bin/jar" --create --file "$data_directory/probe.jar" -C "$data_directory/classes" .
  for _ in 1 2 3; do run_probe start "$FLIPSTORE_CONFIG"; done
  echo "With an AOT cache:"
  probe_option=-XX:AOTCacheOutput=$data_directory/probe.aot run_probe start "$FLIPSTORE_CONFIG" &>"$data_directory/logs/probe.log"
  for _ in 1 2 3; do probe_option=-XX:AOTCache=$data_directory/probe.aot run_probe start "$FLIPSTORE_CONFIG"; done
  run_probe ping "$(get_server_address 0)" "$run_directory/config/admin.token"
}

run_failover() {
  local signal
  for signal in ${SIGNALS:-KILL KILL KILL STOP STOP STOP}; do measure_failover "$signal"; done
}

run_flip() { measure_leader "Swap to the staged version" publish_generation 3; }

run_repair() {
  local query='[.servers[] | {(.id): (.resources.downloaded_bytes // 0)}] | add' before
  wait_until are_all_live
  before=$(call_coordinator "$leader" v1/status | jq "$query")
  kill -KILL "$(get_pid server-0)"
  measure_leader "Detection of a killed server" sleep 15
  poll_seconds=1 measure_leader "Rest of its repair" wait_until check_status \
    "[.tables[].coverage[].min_replica_count] | min == $group_count"
  call_coordinator "$leader" v1/status | jq -r --argjson before "$before" "$query"' | to_entries
    | map(.value - $before[.key] | select(. > 0)) | "  \(length) servers downloaded \(min) to \(max) bytes each"'
}

run_check() {
  local zone
  for zone in "${zones[@]}"; do kill "$(get_pid "load-$zone")"; done
  sleep 3
  "$flipstore" bench check "$history" | grep -E '^(lookup overall|checked)'
}

run_report() {
  local pid_files=("$data_directory"/logs/server-*.pid)
  print_resources "$(basename "${pid_files[0]}" .pid)"
}

run_stop() {
  local file
  for file in "$data_directory"/logs/*.pid; do
    if grep -qsF "$run_directory/" "/proc/$(<"$file")/cmdline"; then kill -KILL "$(<"$file")"; fi
  done
}
