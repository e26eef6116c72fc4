#!/bin/sh
# A QEMU hook: has libvirt start a paused QEMU that the agent can steer, or destroy one.
# Arguments: PROJECT/FLOCK VM NBD-URI...
#
# The domain is the start hook's, with a second monitor. Its path tells one guest from another of
# the same name, such as the one that an earlier move left here.
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
name=$(echo "$1/$2" | tr / :)

# Prints nothing if there is no such domain. Sits out a restart of libvirt, and fails if it stays away.
# A kill does not wait, since it might then meet a domain that is being restored. The agent repeats it.
domain() {
  patience=$(($(date +%s) + 20))
  until virsh dumpxml "$name" 2>/dev/null; do
    if running=$(virsh list --name) && ! printf '%s\n' "$running" | grep -qxF -- "$name"; then break; fi
    if [ "$FLOCKSHIFT_ACTION" = kill ] || [ "$(date +%s)" -ge $patience ]; then return 1; fi
    sleep 0.2
  done
}
monitor_in() { [ -z "$1" ] || printf '%s\n' "$1" | flockshift libvirt monitor; }

xml=$(domain)
if [ "$FLOCKSHIFT_ACTION" = kill ]; then
  found=$(monitor_in "$xml")
  [ "$found" != "$FLOCKSHIFT_MONITOR" ] || virsh destroy "$name"
  exit
fi

# libvirt may list a guest that has just ended for a moment longer. One whose monitor has gone was
# left by an agent that died while starting it.
for _ in $(seq 50); do
  other=$(monitor_in "$xml")
  [ "$other" != "$FLOCKSHIFT_MONITOR" ] || exit 0
  [ -n "$xml" ] || break
  [ -z "$other" ] || [ -e "$other" ] || virsh destroy "$name" || true
  sleep 0.2
  xml=$(domain)
done
[ -z "$xml" ] || { echo "libvirt has a domain $name already; destroy it" >&2; exit 1; }

# QEMU 9.2 renamed the option, and 10.2 dropped the old name.
qemu=$(LC_ALL=C virsh version | sed -n 's/^Running hypervisor: QEMU //p')
if printf '%s\n' 10.1 "$qemu" | sort -CV; then again=reconnect-ms=100; else again=reconnect=1; fi
# Another host chose this text.
case ${FLOCKSHIFT_MACHINE-} in *[!a-z0-9.-]*) echo "unknown machine type" >&2; exit 1 ;; esac
FLOCKSHIFT_REDIAL=$again FLOCKSHIFT_CREATE=--paused exec "$(dirname "$0")/libvirt-start" "$@"
