#!/bin/sh
# A stop hook: shuts down the domain that the start hook made. Arguments: PROJECT/FLOCK VM NBD-URI...
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
name=$(echo "$1/$2" | tr / :)

# A guest that is still booting misses the power button, and one may be off already. The agent
# ends this loop at its --timeout, so it can sit out a restart of libvirt.
while :; do
  if running=$(virsh list --name); then
    printf '%s\n' "$running" | grep -qxF -- "$name" || exit 0
    [ $((${round:=0} % 25)) -ne 0 ] || virsh shutdown "$name" || true
    round=$((round + 1))
  fi
  sleep 0.2
done
