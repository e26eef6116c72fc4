#!/usr/bin/env bash
# Runs the `sh` blocks of each page as one script in an empty folder, with BINARY as `flockshift`.
#   check-manual.sh BINARY PAGE...
set -euo pipefail
binary=$(realpath "$1")
shift

run_page() (
  work=$(mktemp -d)
  # shellcheck disable=SC2317
  tidy() {
    for cluster in "$work"/*/cluster.json; do
      if [[ -e $cluster ]]; then "$binary" dev down --dir "${cluster%/*}" >/dev/null; fi
    done
    rm -rf "$work"
  }
  trap tidy EXIT
  mkdir "$work/bin"
  ln -s "$binary" "$work/bin/flockshift"
  {
    # shellcheck disable=SC2016
    echo 'trap '\''jobs -p | xargs -r kill; wait'\'' EXIT'
    awk '/^```/ { inside = ($0 == "```sh"); next } inside' "$1"
  } >"$work/page.sh"
  cd "$work"
  PATH=$work/bin:$PATH:/usr/sbin timeout 600 bash -euxo pipefail page.sh >log 2>&1 || {
    tail -n 40 log
    exit 1
  }
)

for page in "$@"; do
  run_page "$page"
  echo "the commands in $page work"
done
