#!/usr/bin/env bash
# Builds target/flockshift_VERSION_ARCH.deb and prints its path.
#   build-deb.sh [BINARY]     packages BINARY instead of a new release build
set -euo pipefail
binary=$(realpath -m "${1:-$(dirname "$0")/../target/release/flockshift}")
cd "$(dirname "$0")/.."
if (($# == 0)); then cargo build --locked --release -p flockshift; fi

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
umask 022
chmod 755 "$root"
put() { install -D -m "$1" "$2" "$root/$3"; }

install -D -s "$binary" "$root/usr/bin/flockshift"
put 644 packaging/flockshift.service lib/systemd/system/flockshift.service
put 755 packaging/libvirt-start.sh usr/share/flockshift/libvirt-start
put 755 packaging/libvirt-qemu.sh usr/share/flockshift/libvirt-qemu
put 755 packaging/libvirt-disks.sh usr/share/flockshift/libvirt-disks
put 755 packaging/libvirt-stop.sh usr/share/flockshift/libvirt-stop
put 755 packaging/libvirt-status.sh usr/share/flockshift/libvirt-status
put 644 packaging/alerts.yml usr/share/flockshift/alerts.yml
put 644 packaging/grafana.json usr/share/flockshift/grafana.json
put 644 packaging/modules-load.conf usr/lib/modules-load.d/flockshift.conf
put 755 packaging/postinst.sh DEBIAN/postinst
put 755 packaging/prerm.sh DEBIAN/prerm
"$binary" completions bash | put 644 /dev/stdin usr/share/bash-completion/completions/flockshift
"$binary" completions zsh | put 644 /dev/stdin usr/share/zsh/vendor-completions/_flockshift
"$binary" completions fish | put 644 /dev/stdin usr/share/fish/vendor_completions.d/flockshift.fish
mkdir -p "$root/usr/share/man/man1" "$root/usr/share/doc" target
"$binary" man "$root/usr/share/man/man1" >/dev/null
# A long choice of options needs places to break at.
sed -i 's/\\fR|\\fB/\\fR | \\fB/g' "$root"/usr/share/man/man1/*
gzip -9n "$root"/usr/share/man/man1/*
cp -r docs "$root/usr/share/doc/flockshift"
gzip -9n <CHANGELOG.md | put 644 /dev/stdin usr/share/doc/flockshift/NEWS.md.gz
put 644 packaging/copyright usr/share/doc/flockshift/copyright

version=$("$binary" --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
maintainer='Flockshift maintainers <maintainers@flockshift.example>'
gzip -9n <<END | put 644 /dev/stdin usr/share/doc/flockshift/changelog.gz
flockshift ($version) unstable; urgency=medium

  * Release $version. NEWS.md.gz says what changed and how to upgrade.

 -- $maintainer  $(date -R -d "@${SOURCE_DATE_EPOCH:-$(date +%s)}")
END
(cd "$root" && find lib usr -type f -print0 | sort -z | xargs -0 md5sum >DEBIAN/md5sums)
cat >"$root/DEBIAN/control" <<END
Package: flockshift
Version: $version
Architecture: $architecture
Maintainer: $maintainer
Section: admin
Priority: optional
Depends: adduser, libc6 (>= $(getconf GNU_LIBC_VERSION | cut -d' ' -f2)), libgcc-s1
Recommends: iproute2, qemu-utils
Suggests: qemu-system-x86, ovmf
Description: snapshots, moves and launches groups of VMs between datacenters
 Flockshift stores the disks of virtual machines once, however many share a
 base, and sends another site only what it lacks. Guests start there while
 the rest of their data streams in.
END
package=$PWD/target/flockshift_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zxz -z1 --build "$root" "$package" >&2
echo "$package"
