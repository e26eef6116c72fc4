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

# libvirt may be restarting, or not be up yet after the host's boot.
patience=$(($(date +%s) + 30))
until running=$(virsh list --name); do
  [ "$(date +%s)" -lt $patience ] || exit 1
  sleep 0.2
done
# An agent that dies during this hook runs it again.
if printf '%s\n' "$running" | grep -qxF -- "$name"; then
  if virsh dumpxml "$name" | grep -qF "/${1##*/}"; then exit; fi
  echo "the domain $name of an earlier launch still runs, without disks; destroy it" >&2
  exit 1
fi

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
# The bare number, because `virsh version` answers in the host's language.
libvirt=$(virsh --version)
if printf '%s\n' 9.2 "$libvirt" | sort -CV; then old=; else old=--no-reconnect; fi
# libvirt can filter no card in a user's session, and only those on some of its networks.
filter=--filter-cards=$work/networks
case $LIBVIRT_DEFAULT_URI in *:///session*) filter= ;; esac
mkdir "$work/networks"
if [ -n "$filter" ] && grep -qs network "$template"; then
  for network in $(virsh net-list --uuid || true); do
    virsh net-dumpxml "$network" >"$work/networks/$network" || rm "$work/networks/$network"
  done
fi

# The QEMU hook adds a monitor through its variables, and an option of its own.
create() {
  flockshift libvirt domain ${old:+"$old"} ${filter:+"$filter"} "$template" "$name" --disks "$@" >"$work/domain.xml" &&
    virsh create --validate ${FLOCKSHIFT_CREATE:+"$FLOCKSHIFT_CREATE"} "$work/domain.xml"
}
said=$(create "$@" 2>&1) && exit
# An old machine type can have no generation id. Distributions name their own, so only QEMU can tell.
case $said in *'vmgenid requires DMA'*)
  export FLOCKSHIFT_GENERATION_ID=
  said=$(create "$@" 2>&1) && exit
  ;;
esac
# The agent reports one line, and virsh gives the cause over several.
printf '%s\n' "$said" | paste -s -d ' ' >&2
exit 1
