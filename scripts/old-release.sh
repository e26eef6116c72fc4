#!/usr/bin/env bash
# Builds the last release from this repository's history, once, and prints the path of its binary.
# With a commit, it builds that one: old-release.sh 363d1411 gives 0.8.0.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=${1:-01c122ec}
cache=$PWD/.cache/release-$commit
mkdir -p "$cache"
exec 9>"$cache/lock"
flock 9
if [[ ! -x $cache/flockshift ]]; then
  source=$(mktemp -d)
  trap 'rm -rf "$source"' EXIT
  git archive "$commit" | tar -x -C "$source"
  (cd "$source" && cargo build --quiet --release --locked --target-dir target --bin flockshift)
  install "$source/target/release/flockshift" "$cache/partial"
  mv "$cache/partial" "$cache/flockshift"
fi
echo "$cache/flockshift"
