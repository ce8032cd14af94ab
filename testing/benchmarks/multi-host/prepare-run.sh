#!/usr/bin/env bash
# Creates the directory that every host of a benchmark needs. See docs/internals/benchmarks.md.
set -euo pipefail

if (($# < 3)); then
  echo "Usage: $0 SCENARIO_FILE HOSTS_FILE RUN_DIRECTORY [SETTING=VALUE...]" >&2
  exit 2
fi
script_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
installation=${FLIPSTORE_INSTALLATION:-$script_directory/../../../tools/distribution/target/flipstore}
scenario_file=$1 hosts_file=$2 run_directory=$3
shift 3

# shellcheck source=testing/benchmarks/multi-host/common.sh
source "$script_directory/common.sh"
# shellcheck source=testing/benchmarks/multi-host/scenarios/fleet.sh
source "$(readlink -f "$scenario_file")"

[[ -x $installation/bin/flipstore ]] || exit_with_error "No installation in $installation: run bin/flipstore --version"
[[ ! -e $run_directory ]] || exit_with_error "$run_directory exists"
role='(coordinator|blob|server|builder|publisher|load)'
if grep -nvE "^(#.*|\s*|\S+\s+\S+\s+$role(,$role)*\s*)$" "$hosts_file" >&2; then
  exit_with_error "Invalid line in $hosts_file: expected HOST ZONE ROLE[,ROLE...] with ROLE one of $role"
fi
for required_role in coordinator blob server; do
  (($(count_hosts "$required_role") > 0)) || exit_with_error "$hosts_file has no host with role $required_role"
done

endpoints=$(list_hosts blob | sed "s|.*|\"$(get_scheme)://&:$blob_port\"|" | paste -s -d ,)
settings+=("blob_store.endpoints=[$endpoints]" "$@")
init_options=()
$is_tls_enabled || init_options+=(--insecure)
"$installation/bin/flipstore" init "${init_options[@]}" --dir "$run_directory/config" \
  --coordinators "$(join_addresses "$coordinator_port" coordinator)" \
  --servers "$(join_addresses "$server_port" server | cut -d , -f 1-9)" \
  --blob-service "$(join_addresses "$blob_port" blob | cut -d , -f 1)" \
  "${settings[@]/#/--set=}" >/dev/null
mapfile -t node_hosts < <(for role in coordinator blob server; do list_hosts "$role"; done)
"$installation/bin/flipstore" add-host --dir "$run_directory/config" "${node_hosts[@]}" >/dev/null
cp -RL "$installation" "$run_directory/flipstore"
cp "$script_directory"/{host,common,processes,faults}.sh "$run_directory"
cp "$scenario_file" "$run_directory/scenario.sh"
cp "$hosts_file" "$run_directory/hosts"
echo "Copy $run_directory to every host, and run host.sh there."
