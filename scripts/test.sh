#!/usr/bin/env bash
# Installs what the tests need, then runs them all, or those that the arguments name. See docs/testing.md.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
cargo fetch --locked

# Dozens of clusters would all wait for one disk's syncs. Checks that need a real file system make one.
as_root() { if ((EUID == 0)); then "$@"; else sudo "$@"; fi; }
TMPDIR=$(mktemp -d /tmp/XXX)
export TMPDIR
as_root mount -t tmpfs none "$TMPDIR"
trap 'as_root umount --lazy "$TMPDIR"; rmdir "$TMPDIR"' EXIT

python3 -B -m suite "$@"
