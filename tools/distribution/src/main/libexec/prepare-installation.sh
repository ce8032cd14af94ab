#!/usr/bin/env bash
# Creates the class archives of this installation, from the classes that a temporary local cluster loads.
set -euo pipefail

home=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/..
timeout_seconds=300
if [[ ! -w $home/lib ]]; then
  echo "error: $(readlink -f "$home/lib") is not writable. Run this as the owner of the installation." >&2
  exit 1
fi

directory=$(mktemp -d)
trap '"$home/bin/flipstore" local stop --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT
rm -f "$home"/lib/classes-*.jsa
"$home/bin/flipstore" local start --dir "$directory" --base-port 0 --zones 1 --servers-per-zone 1 --coordinators 1 --tls >/dev/null

# "local start" creates the archives in the background, and this one last.
until compgen -G "$home/lib/classes-*-get.jsa" >/dev/null; do
  if ((SECONDS > timeout_seconds)); then
    cat "$directory/logs/class-archive.log" >&2
    echo "error: The class archives were not complete after $timeout_seconds s." >&2
    exit 1
  fi
  sleep 1
done
