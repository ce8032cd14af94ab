#!/usr/bin/env bash
# One run of a scheduler: builds and stages both tables, then publishes them as one version.
# A retry with the same RUN_ID publishes nothing new. Needs flipstore and jq on PATH.
set -euo pipefail

if (($# != 3)); then
  echo "Usage: $0 RUN_ID COOKIES_INPUT SEGMENTS_INPUT" >&2
  exit 2
fi

flipstore dataset create identity cookies segments
cookies=$(flipstore build cookies "$2" --key cookie --json | jq -r .build_id)
segments=$(flipstore build segments "$3" --key person --json | jq -r .build_id)

# A failed or repeated run must not leave its builds on the servers.
trap 'flipstore unstage cookies >&2; flipstore unstage segments >&2' EXIT
flipstore stage cookies "$cookies" --wait
flipstore stage segments "$segments" --wait

# Checks of your own belong here: flipstore get cookies KEY --build "$cookies"

flipstore dataset publish identity cookies="$cookies" segments="$segments" \
  --idempotency-key "$1" --wait
