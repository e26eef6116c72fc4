#!/usr/bin/env bash
# Builds an earlier commit once, and prints the path of its binary: old-release.sh COMMIT
set -euo pipefail
cd "$(dirname "$0")/.."
cache=$PWD/.cache/releases
binary=$cache/$1/flockshift
mkdir -p "$cache/$1"
exec 9>"$cache/$1/lock"
flock 9
if [ ! -x "$binary" ]; then
  source=$(mktemp -d)
  trap 'rm -rf "$source"' EXIT
  git archive "$1" | tar -x -C "$source"
  (cd "$source" && cargo build --quiet --release --locked --target-dir target --bin flockshift)
  mv "$source/target/release/flockshift" "$binary"
fi
echo "$binary"
