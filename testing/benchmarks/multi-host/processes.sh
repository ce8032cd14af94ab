# shellcheck shell=bash disable=SC2154 # Variables are set by host.sh.
# Background processes of this host, each identified by a name and $output_directory/NAME.pid.

# Prints the process id, or fails if the process has ended or its id was reused.
find_process() {
  local pid
  [[ -s $output_directory/$1.pid ]] || return 1
  pid=$(<"$output_directory/$1.pid")
  grep -qsF "$run_directory/" "/proc/$pid/cmdline" && echo "$pid"
}

# Usage: start_flipstore NAME JAVA_OPTIONS ARGUMENT...
start_flipstore() {
  if find_process "$1" >/dev/null; then
    echo "$1 is already running" >&2
    return
  fi
  FLIPSTORE_JAVA_OPTIONS="$2 ${FLIPSTORE_JAVA_OPTIONS:-}" \
    nohup "$run_directory/flipstore/bin/flipstore" "${@:3}" </dev/null >>"$output_directory/$1.log" 2>&1 &
  echo $! >"$output_directory/$1.pid"
}

# Usage: send_signal NAME SIGNAL
send_signal() {
  local pid
  if pid=$(find_process "$1"); then
    kill -s "$2" "$pid"
  fi
}

wait_for_process() {
  while find_process "$1" >/dev/null; do sleep 0.5; done
}

stop_processes() {
  local name
  for name in "$@"; do
    send_signal "$name" CONT
    send_signal "$name" TERM
  done
  for name in "$@"; do wait_for_process "$name"; done
}

report_process() {
  local pid data_bytes=0 cached_bytes=0
  pid=$(find_process "$1") || return 0
  if [[ -d $data_directory/$1 ]]; then
    read -r data_bytes cached_bytes < <(
      find "$data_directory/$1" -type f -exec fincore --bytes --noheadings --output SIZE,RES {} + |
        awk '{ size += $1; cached += $2 } END { printf "%.0f %.0f\n", size, cached }'
    )
  fi
  local stat
  read -r -a stat <"/proc/$pid/stat"
  echo "$1 epoch_second=$EPOCHSECONDS cpu_ms=$(((stat[13] + stat[14]) * 1000 / $(getconf CLK_TCK)))" \
    "rss_mb=$((stat[23] * $(getconf PAGESIZE) / 1000000)) threads=${stat[19]}" \
    "data_mb=$((data_bytes / 1000000)) page_cache_mb=$((cached_bytes / 1000000))"
}
