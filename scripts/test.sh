#!/usr/bin/env bash
# Installs what the tests need, then runs them. Arguments go to `cargo nextest run`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
tests=(cargo nextest run --locked --workspace --all-features)
if (($#)); then exec "${tests[@]}" "$@"; fi

"${tests[@]}" --no-run
binary=target/debug/flockshift
scripts/stages.sh $(($(nproc) / 6 + 1)) \
  "${tests[*]}" \
  "checker/run.sh $binary --seed 1" \
  "FLOCKSHIFT_TIGHT=1 checker/run.sh $binary --seed 2" \
  "checker/run.sh $binary --halfway --seed 3" \
  "checker/run.sh $binary --restores 2 --seed 4" \
  "checker/run.sh $binary --plans --seed 5" \
  "scripts/check-manual.sh $binary" \
  "scripts/check-bridge.sh $binary" \
  "scripts/check-page.sh $binary" \
  scripts/test-full-disk.sh
