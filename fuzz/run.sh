#!/usr/bin/env bash
# fuzz/run.sh SECONDS [TARGET...]   fuzzes each target, or all, for that long. Needs cargo-fuzz.
# fuzz/run.sh lint                  checks the targets' format and lints.
set -euo pipefail
cd "$(dirname "$0")"
# The targets get the same versions of libraries as the product.
cp ../Cargo.lock .

if [[ ${1:?give a number of seconds, or lint} == lint ]]; then
  cargo fmt --check
  exec cargo clippy --target-dir ../target/fuzz-lint -- -D warnings
fi

seconds=$1
shift
if ((!$#)); then
  mapfile -t all < <(cargo fuzz list --fuzz-dir .)
  set -- "${all[@]}"
fi
for target; do
  mkdir -p "corpus/$target"
  if [[ $target == page ]]; then cp ../crates/format/tests/golden/*.v1 corpus/page; fi
  # Sanitizers need a nightly compiler, and the parsers have no unsafe code. Overflow checks are on.
  cargo fuzz run --fuzz-dir . --sanitizer none --codegen-units 16 --debug-assertions "$target" -- \
    -max_total_time="$seconds" -timeout=10 -rss_limit_mb=1024 -use_value_profile=1 -len_control=0
done
