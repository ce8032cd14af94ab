#!/usr/bin/env bash
# Looks up one key with GET, and again with the batch endpoint.
set -euo pipefail

if (($# != 3)); then
  echo "Usage: $0 http://127.0.0.1:7380 TABLE KEY" >&2
  exit 2
fi
table_url="$1/v1/tables/$2"
percent_encoded_key=$(printf %s "$3" | od -An -v -tx1 | tr -d ' \n' | sed 's/../%&/g')
base64_key=$(printf %s "$3" | base64 | tr -d '\n')

# Status 200 has the value as its body, 404 means absent, and any other status is an error.
curl --silent --show-error --include --path-as-is "$table_url/keys/$percent_encoded_key"
echo

curl --silent --show-error --fail-with-body --header 'Content-Type: application/json' \
  --data "{\"keys\": [\"$base64_key\"], \"encoding\": \"base64\"}" "$table_url/batch"
echo
