#!/usr/bin/env bash
# One run of a scheduler: builds and stages both tables, then publishes them as one version.
# A retry with the same RUN_ID reuses the finished builds and publishes nothing twice, so new input
# needs a new RUN_ID. Needs flipstore and jq on PATH, and the publish right on both tables.
set -euo pipefail

if (($# != 3)); then
  echo "Usage: $0 RUN_ID COOKIES_INPUT SEGMENTS_INPUT" >&2
  exit 2
fi

# Only creating the dataset needs the admin right, so an administrator can do it beforehand.
flipstore versions identity &>/dev/null || flipstore dataset create identity cookies segments

cookies=$(flipstore build cookies "$2" --key cookie --idempotency-key "$1" --json | jq -r .build_id)
segments=$(flipstore build segments "$3" --key person --idempotency-key "$1" --json | jq -r .build_id)
publish=(flipstore dataset publish identity cookies="$cookies" segments="$segments" --idempotency-key "$1")

# The dry run has a version only if an earlier attempt of this run has published.
if ! "${publish[@]}" --dry-run --json | jq -e .version >/dev/null; then
  # A failed run must not leave its builds on the servers, nor remove those of another run.
  trap 'flipstore unstage cookies "$cookies" >&2; flipstore unstage segments "$segments" >&2' EXIT
  # If another run has a staged build, the publish downloads this run's build instead.
  flipstore stage cookies "$cookies" --no-replace --wait || true
  flipstore stage segments "$segments" --no-replace --wait || true

  # Checks of your own belong here: flipstore get cookies KEY --build "$cookies"
fi

"${publish[@]}" --wait
