#!/bin/sh
# A status hook: says whether the domain that the start hook made is on. Arguments: PROJECT/FLOCK VM NBD-URI...
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
name=$(echo "$1/$2" | tr / :)

# It sits out a restart of libvirt, and fails if that stays away.
patience=$(($(date +%s) + 5))
until running=$(virsh list --name); do
  [ "$(date +%s)" -lt $patience ] || exit 1
  sleep 0.2
done
# The list has paused domains too, and those that are shutting down.
if printf '%s\n' "$running" | grep -qxF -- "$name"; then echo on; else echo off; fi
