#!/usr/bin/env bash
# Installs what the tests need, then runs them. Arguments go to `cargo nextest run`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
cargo nextest run --locked --workspace --all-features "$@"
if (($#)); then exit; fi

scripts/test-full-disk.sh
binary=target/debug/flockshift
scripts/check-bridge.sh "$binary"
scripts/check-manual.sh "$binary"
scripts/check-page.sh "$binary"
checker/run.sh "$binary" --seed 1
FLOCKSHIFT_TIGHT=1 checker/run.sh "$binary" --seed 2
printf '%s\n' '--halfway --seed 3' '--restores 2 --seed 4' | xargs -P2 -L1 checker/run.sh "$binary"
