# shellcheck shell=bash

# Usage: query_report FILTER. Applies a jq filter, which may use report.jq, to standard input.
query_report() {
  jq --compact-output -L "$(dirname "${BASH_SOURCE[0]}")" "include \"report\"; $1"
}
