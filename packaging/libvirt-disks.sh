#!/bin/sh
# A disks hook: prints each writable disk of the start hook's domain that is not the flock's, and where it writes.
# Arguments: PROJECT/FLOCK VM NBD-URI...
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
name=$(echo "$1/$2" | tr / :)
shift 2

# It sits out a restart of libvirt, and fails if that stays away.
patience=$(($(date +%s) + 5))
until xml=$(virsh dumpxml "$name"); do
  if running=$(virsh list --name) && ! printf '%s\n' "$running" | grep -qxF -- "$name"; then exit 0; fi
  [ "$(date +%s)" -lt $patience ] || exit 1
  sleep 0.2
done
printf '%s\n' "$xml" | flockshift libvirt foreign-disks "$@"
