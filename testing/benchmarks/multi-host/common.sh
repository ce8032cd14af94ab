# shellcheck shell=bash disable=SC2034,SC2154 # Variables are shared with the sourcing script.
# Ports, and queries of $hosts_file, whose lines are: HOST ZONE ROLE[,ROLE...]

base_port=${FLIPSTORE_BASE_PORT:-7400}
blob_port=$base_port
server_port=$((base_port + 10))
coordinator_port=$((base_port + 20))
echo_port=$((base_port + 30))

is_tls_enabled=false # A scenario may override it.

get_scheme() {
  $is_tls_enabled && echo https || echo http
}

exit_with_error() {
  echo "error: $1" >&2
  exit 2
}

# Usage: list_hosts ROLE [ZONE]
list_hosts() {
  awk -v role="$1" -v zone="${2:-}" \
    '!/^#/ && index("," $3 ",", "," role ",") && (zone == "" || $2 == zone) { print $1 }' \
    "$hosts_file"
}

count_hosts() {
  list_hosts "$1" | wc -l
}

# Usage: join_addresses PORT ROLE [ZONE]
join_addresses() {
  list_hosts "${@:2}" | sed "s/\$/:$1/" | paste -s -d ,
}

# Prints the 0-based index of $host among the hosts of a role, or nothing.
get_role_index() {
  list_hosts "$1" | awk -v host="$host" '$1 == host { print NR - 1 }'
}

has_role() {
  [[ -n $(get_role_index "$1") ]]
}
