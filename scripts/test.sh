#!/usr/bin/env bash
# Installs what the tests need, then runs them. Arguments go to `cargo nextest run`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
tests=(cargo nextest run --locked --workspace --all-features)
if (($#)); then exec "${tests[@]}" "$@"; fi

"${tests[@]}" --no-run
binary=target/debug/flockshift
# The tests take every processor, and so would starve the checker's clusters.
status=0
scripts/stages.sh 1 "${tests[*]}" || status=$?
scripts/stages.sh $(($(nproc) / 6 + 1)) \
  "checker/run.sh $binary --seed 1" \
  "FLOCKSHIFT_TIGHT=1 checker/run.sh $binary --seed 2" \
  "checker/run.sh $binary --halfway --seed 3" \
  "checker/run.sh $binary --restores 2 --seed 4" \
  "checker/run.sh $binary --plans --seed 5" \
  "scripts/check-manual.sh $binary" \
  "scripts/check-bridge.sh $binary" \
  "scripts/check-page.sh $binary" \
  scripts/test-full-disk.sh || status=$?
exit $status
