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
flockshift libvirt ${old:+"$old"} --disks "$@" >"$work/disks"
# The QEMU hook has edits, arguments for QEMU and an option of its own.
edits=${FLOCKSHIFT_EDITS-}
arguments=${FLOCKSHIFT_ARGUMENTS-}
# Not <uuid>, which no two domains of a host may share, as a VM and its clone do.
[ -z "${FLOCKSHIFT_UUID-}" ] ||
  arguments="$arguments<qemu:arg value='-smbios'/><qemu:arg value='type=1,uuid=$FLOCKSHIFT_UUID'/>"
[ -z "${FLOCKSHIFT_GENERATION_ID-}" ] || edits="$edits
s|<genid */>||; s|<genid>[^<]*</genid>||; s|</domain>|<genid>$FLOCKSHIFT_GENERATION_ID</genid>&|"
# libvirt takes one such element, so the template's own gets the arguments if it has one.
element="<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>"
[ -z "$arguments" ] || edits="$edits
\\|</qemu:commandline>|{s||$arguments&|;h}
\\|</domain>|{x;/./{x;b};x;s|</domain>|$element$arguments</qemu:commandline>&|}"
# A card sends only from its own address, unless the template gives it another filter. libvirt can filter
# only on a plain bridge, and nothing in a user's session. Each card ends a record.
filter='/<interface[^>]*type=.(bridge|network|ethernet)/{/<(filterref|virtualport)/!s|</interface>|<filterref filter="no-mac-spoofing"/>&|}'
case $LIBVIRT_DEFAULT_URI in *:///session*) filter= ;; esac
if [ -n "$filter" ] && grep -q "type=.network" "$template"; then
  virsh net-list --name | grep . >"$work/networks" || true
  while IFS= read -r network; do
    case $(virsh net-dumpxml --network "$network") in
      *'<virtualport'*) ;;
      *'<bridge '* | '') continue ;;
    esac
    filter="/<source[^>]*network=.$(printf %s "$network" | sed 's,[][\\/.*^$+?(){}|],\\&,g')[\"']/b
$filter"
  done <"$work/networks"
fi
sed -e "s/@NAME@/$name/" -e "/@DISKS@/{r $work/disks" -e 'd}' -e "$edits" "$template" |
  sed 's|</interface>|&\x00|g' | sed -z -E "$filter" | tr -d '\0' >"$work/domain.xml"
# The agent reports one line, and virsh gives the cause over several.
said=$(virsh create --validate ${FLOCKSHIFT_CREATE:+"$FLOCKSHIFT_CREATE"} "$work/domain.xml" 2>&1) || {
  printf '%s\n' "$said" | paste -s -d ' ' >&2
  exit 1
}
