#!/bin/bash
# Shows that the checker catches a broken guard: run.sh [PATCH...], by default all of them.
# The patches go on a throwaway copy of HEAD. Each acts only when MUTANT names it, so one build
# serves them all.
set -euo pipefail
cd "$(dirname "$0")/../.."
[ $# -gt 0 ] || set -- P1 P2 P3 P4 P4-holds P5 P5-few P6 P7 restore restore-fetch space sync-{journal,packs,catalog}
work=$PWD/.cache/mutants
rm -rf "$work/source"
mkdir -p "$work/source"
git archive HEAD | tar -xm -C "$work/source"
for mutant; do
    patch --quiet -p1 -d "$work/source" < "checker/mutants/$mutant.patch"
done
cargo build -p flockshift --manifest-path "$work/source/Cargo.toml" --target-dir "$work/target"

status=0
for mutant; do
    log=$work/$mutant.log
    flags=(--patience 60)
    # Only a power cut shows a missing sync.
    [[ $mutant != sync-* ]] || flags=(--machines)
    [[ $mutant != restore* ]] || flags+=(--restores 2)
    MUTANT=$mutant checker/run.sh "$work/target/debug/flockshift" --dir "$work" \
        --seconds 300 --stop-early "${flags[@]}" > "$log" || true
    promise=$(sed -n 's/^Breaks: //p' "checker/mutants/$mutant.patch")
    if ! grep -Em1 "^BROKEN ($promise) " "$log"; then
        echo "MISSED $mutant: see $log"
        status=1
    fi
done
exit $status
