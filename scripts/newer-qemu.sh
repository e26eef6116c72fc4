#!/bin/bash
# Unpacks the QEMU of Debian's backports beside the system's, and prints the program that runs it.
# Needs no root, and changes nothing outside .cache.
set -euo pipefail
cache=$(cd "$(dirname "$0")/.." && pwd)/.cache
out=$cache/newer-qemu-$(sha256sum < "$0" | cut -c1-12)
mkdir -p "$cache"
exec 9> "$cache/newer-qemu.lock"
flock 9
[ ! -d "$out" ] || { echo "$out/qemu"; exit; }

work=$(mktemp -d "$cache/building.XXXXXX")
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p lists/partial unpacked
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian bookworm-backports main" > sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$work/sources.list" -o Dir::Etc::SourceParts=/dev/null
  -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o "APT::Sandbox::User=$(id -un)")
"${apt[@]}" update >&2
"${apt[@]}" download {qemu-system-x86,qemu-system-data}/bookworm-backports >&2
for deb in ./*.deb; do dpkg-deb -x "$deb" unpacked; done
cat > unpacked/qemu <<'QEMU'
#!/bin/bash
here=$(dirname "$0")
exec -a qemu-system-x86_64 "$here/usr/bin/qemu-system-x86_64" -L "$here/usr/share/qemu" "$@"
QEMU
chmod +x unpacked/qemu
mv unpacked "$out"
echo "$out/qemu"
