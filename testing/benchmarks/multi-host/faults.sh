# shellcheck shell=bash disable=SC2154 # Variables are set by host.sh.
# The fault schedule of the fleet run. Start it once all tables are published: a publish itself
# waits for the stalled blob host, and would then miss every fault.
#
#    0 s  The first blob host serves corrupt files, and the second stalls.
#   15 s  Of every 200 servers, one is killed and one is paused. The coordinator leader is killed.
#   35 s  The blob hosts recover.
#   75 s  The paused servers resume. Killed processes stay down until the next 'start'.

# Inverts one byte of every partition file of the blob service. A second call restores the files.
invert_blob_bytes() {
  local file byte offset=8200
  while IFS= read -r -d '' file; do
    byte=$(od -An -tu1 -j "$offset" -N 1 "$file")
    printf '%b' "\\x$(printf %02x $((byte ^ 255)))" | dd of="$file" bs=1 seek="$offset" conv=notrunc status=none
  done <"$data_directory/tmp/corrupted-files"
}

is_leader() {
  curl --silent --max-time 2 --header @<(echo "Authorization: Bearer $(<"$run_directory/config/admin.token")") \
    --cacert "$run_directory/config/ca.pem" "$(get_scheme)://$host:$coordinator_port/v1/coordinator" | grep -q '"role":"leader"'
}

# Usage: inject_signal NAME SIGNAL
inject_signal() {
  echo "$EPOCHREALTIME SIG$2 to $1"
  send_signal "$1" "$2"
}

inject_blob_fault() {
  case $(get_role_index blob) in
    0)
      find "$data_directory/blob" -type f -size +16k -path '*/builds/*' ! -name '*.json' -print0 \
        >"$data_directory/tmp/corrupted-files"
      echo "$EPOCHREALTIME corrupting all partition files"
      invert_blob_bytes
      sleep 35
      invert_blob_bytes
      ;;
    1)
      inject_signal blob STOP
      sleep 35
      inject_signal blob CONT
      ;;
  esac
}

# Usage: inject_faults START
inject_faults() {
  sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))
  inject_blob_fault &
  sleep 15
  if has_role coordinator && is_leader; then
    inject_signal coordinator KILL
  fi
  if has_role server; then
    # Consecutive lines of the host list should be in different zones.
    case $(($(get_role_index server) % 200)) in
      0) inject_signal server KILL ;;
      1)
        inject_signal server STOP
        sleep 60
        inject_signal server CONT
        ;;
    esac
  fi
  wait
}
