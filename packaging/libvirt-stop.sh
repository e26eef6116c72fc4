#!/bin/sh
# A stop hook: shuts down the domain that the start hook made. Arguments: PROJECT/FLOCK VM NBD-URI...
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
name=$(echo "$1/$2" | tr / :)
shift 2

# The VM has been taken from this host. A domain with other disks belongs to a later launch.
if [ -n "${FLOCKSHIFT_OUSTED-}" ]; then
  # libvirt may be restarting. If it stays away, the agent runs this again.
  patience=$(($(date +%s) + 20))
  until running=$(virsh list --name); do
    [ "$(date +%s)" -lt $patience ] || exit 1
    sleep 0.2
  done
  printf '%s\n' "$running" | grep -qxF -- "$name" || exit 0
  xml=$(virsh dumpxml "$name")
  case $xml in *"/${1##*/}"*) virsh destroy "$name" ;; esac
  exit
fi

# Once the domain has gone, nothing would show that some of its writes are not in the flock.
check_disks() {
  [ -z "${FLOCKSHIFT_FORCED-}" ] || return 0
  xml=$(virsh dumpxml "$name") || return
  foreign=$(printf '%s\n' "$xml" | flockshift libvirt foreign-disks "$@") || exit
  [ -n "$foreign" ] || return 0
  echo "its disk ${foreign%% *} is not the flock's; merge an overlay with" \
    "\`virsh blockcommit $name ${foreign%% *} --active --pivot\`, or detach a local disk" >&2
  exit 1
}

# A guest that is still booting misses the power button, and one may be off already. The agent
# ends this loop at its --timeout, so it can sit out a restart of libvirt.
while :; do
  if running=$(virsh list --name); then
    printf '%s\n' "$running" | grep -qxF -- "$name" || exit 0
    if check_disks "$@"; then
      [ $((${round:=0} % 25)) -ne 0 ] || virsh shutdown "$name" || true
      round=$((round + 1))
    fi
  fi
  sleep 0.2
done
