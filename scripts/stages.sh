#!/usr/bin/env bash
# Runs shell commands, JOBS at a time, or all at once if that is 0: stages.sh JOBS COMMAND...
# Prints each one's output and time when it ends. Fails, after the last, if any has failed.
set -euo pipefail

stage() {
  local log verdict=passed
  log=$(mktemp)
  echo "== began: $1"
  bash -o pipefail -c "$1" >"$log" 2>&1 </dev/null || verdict=FAILED
  echo "== $verdict in $SECONDS s: $1" >>"$log"
  flock "$0" cat "$log"
  rm "$log"
  [[ $verdict == passed ]]
}
export -f stage

# shellcheck disable=SC2016 # The inner shell expands it.
printf '%s\0' "${@:2}" | xargs -0 -n1 -P "$1" bash -c 'stage "$1"' "$0"
