#!/bin/bash
# Unpacks Debian's iSCSI target, and the iSCSI driver of the system's QEMU, and prints their folder.
# Needs no root, and changes nothing outside .cache.
set -euo pipefail
cache=$(cd "$(dirname "$0")/.." && pwd)/.cache
# QEMU loads only the modules of its own build.
qemu=$(dpkg-query -Wf '${Version}' qemu-system-x86)
out=$cache/iscsi-tools-$({ cat "$0"; echo "$qemu"; } | sha256sum | cut -c1-12)
mkdir -p "$cache"
exec 9> "$cache/iscsi-tools.lock"
flock 9
[ ! -d "$out" ] || { echo "$out"; exit; }

work=$(mktemp -d "$cache/building.XXXXXX")
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p lists/partial unpacked
apt=(apt-get -qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o "APT::Sandbox::User=$(id -un)")
"${apt[@]}" update >&2
"${apt[@]}" download tgt libiscsi7 libibverbs1 librdmacm1 "qemu-block-extra=$qemu" >&2
for deb in ./*.deb; do dpkg-deb -x "$deb" unpacked; done
mv unpacked "$out"
echo "$out"
