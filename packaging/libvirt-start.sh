#!/bin/sh
# A start hook: runs a VM as a transient libvirt domain. Arguments: PROJECT/FLOCK VM NBD-URI...
#
# The domain's XML is /etc/flockshift/domains/PROJECT/FLOCK/VM.xml, with @NAME@ for its name and a
# line @DISKS@ where its disks go. It is never taken from the flock: whoever writes a domain's XML
# commands the host.
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
template=${FLOCKSHIFT_DOMAINS:-/etc/flockshift/domains}/$1/$2.xml
name=$(echo "$1/$2" | tr / :)
shift 2

# An agent that dies during this hook runs it again.
running=$(virsh list --name)
if echo "$running" | grep -qxF "$name"; then
  if virsh dumpxml "$name" | grep -qF "/${1##*/}"; then exit; fi
  echo "the domain $name of an earlier launch still runs, without disks; destroy it" >&2
  exit 1
fi

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
# The bare number, because `virsh version` answers in the host's language.
libvirt=$(virsh --version)
if printf '%s\n' 9.2 "$libvirt" | sort -CV; then old=; else old=--no-reconnect; fi
flockshift libvirt ${old:+"$old"} --disks "$@" >"$work/disks"
# The QEMU hook has edits and an option of its own.
sed -e "s/@NAME@/$name/" -e "/@DISKS@/{r $work/disks" -e 'd}' -e "${FLOCKSHIFT_EDITS-}" "$template" \
  >"$work/domain.xml"
# The agent reports one line, and virsh gives the cause over several.
said=$(virsh create --validate ${FLOCKSHIFT_CREATE:+"$FLOCKSHIFT_CREATE"} "$work/domain.xml" 2>&1) || {
  echo "$said" | paste -s -d ' ' >&2
  exit 1
}
