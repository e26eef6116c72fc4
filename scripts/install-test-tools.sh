#!/usr/bin/env bash
# Installs the Debian packages and the test runner that the tests need, if any is missing.
set -euo pipefail

packages=(btrfs-progs build-essential busybox-static bzip2 ca-certificates chromium cpio curl
  e2fsprogs fio git iproute2 iptables jq libcap2-bin libnbd-bin libvirt-clients libvirt-daemon
  libvirt-daemon-config-nwfilter libxml2-utils lintian nftables openssh-sftp-server ovmf prometheus
  python3-venv qemu-system-x86 qemu-utils shellcheck socat sshfs strace xz-utils zstd)

as_root() { if ((EUID == 0)); then "$@"; else sudo "$@"; fi; }
installed() { [[ $(dpkg-query -W -f '${db:Status-Status}' "$1" 2>/dev/null) == installed ]]; }

missing=()
for package in "${packages[@]}"; do installed "$package" || missing+=("$package"); done
if ((${#missing[@]})); then
  as_root apt-get update -qq
  # The emulator removes a qemu-utils that is newer than itself, so ask for both at one version.
  qemu=$(apt-cache policy qemu-system-x86 | awk '$1 == "Candidate:" { print $2 }')
  as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
    --allow-downgrades "${missing[@]}" "qemu-system-x86=$qemu" "qemu-utils=$qemu"
fi

# A later one may need a later Rust.
cargo nextest --version >/dev/null 2>&1 || cargo install --locked cargo-nextest@0.9.143
