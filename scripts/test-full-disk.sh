#!/usr/bin/env bash
# Runs the tests that fill a real file system. Each gets a tmpfs that no other process can see.
set -euo pipefail
cd "$(dirname "$0")/.."

mount_point=$(mktemp -d)
trap 'rmdir "$mount_point"' EXIT
namespaces=(--mount)
((EUID == 0)) || namespaces+=(--map-root-user)
tests=(cargo nextest run --locked --workspace --all-features)

on_tmpfs() {
  # shellcheck disable=SC2016 # The inner shell expands these.
  TMPDIR=$mount_point STORE_SMALL_FS=$mount_point unshare "${namespaces[@]}" \
    sh -c 'mount -t tmpfs -o "size=$0" none "$TMPDIR" && exec "$@"' \
    "$1" "${tests[@]}" --run-ignored only "$2"
}

"${tests[@]}" --no-run
on_tmpfs 48m a_full_disk_still_takes_deletions_and_recovers
on_tmpfs 64m a_file_system_that_something_else_filled
on_tmpfs 1g a_site_with_no_space
