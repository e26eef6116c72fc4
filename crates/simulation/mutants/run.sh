#!/bin/bash
# Shows that `disasters`, or the scenario that a patch names, finds a fault whose fix is taken out: run.sh [SEEDS], by default 0..500.
# The patches go on a throwaway copy of HEAD. Each acts only when MUTANT names it, so one build serves them all.
set -euo pipefail
cd "$(dirname "$0")/../../.."
work=$PWD/.cache/simulation-mutants
rm -rf "$work/source"
mkdir -p "$work/source"
git archive HEAD | tar -xm -C "$work/source"
for file in crates/simulation/mutants/*.patch; do
    patch --quiet -p1 -d "$work/source" < "$file"
done
program=$(cargo test -p flockshift-simulation --no-run --message-format json \
    --manifest-path "$work/source/Cargo.toml" --target-dir "$work/target" | jq -r '.executable // empty')

status=0
for file in crates/simulation/mutants/*.patch; do
    mutant=$(basename "$file" .patch)
    log=$work/$mutant.log
    scenario=$(sed -n 's/^Scenario: //p' "$file")
    MUTANT=$mutant crates/simulation/search.py "$program" "${1:-0..500}" --scenario "${scenario:-disasters}" --stop-early > "$log" || true
    if found=$(grep -m1 "FAILS .*$(sed -n 's/^Fails with: //p' "$file")" "$log"); then
        echo "$mutant: $found"
    else
        echo "MISSED $mutant: see $log"
        status=1
    fi
done
exit $status
