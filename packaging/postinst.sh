#!/bin/sh
set -e
if [ "$1" = configure ]; then
  getent passwd flockshift >/dev/null ||
    adduser --quiet --system --group --home /var/lib/flockshift flockshift
  if getent group kvm >/dev/null; then adduser --quiet flockshift kvm; fi
  # An upgrade restarts nothing: the operator does that node by node, after `node ok-to-stop`.
  if [ -d /run/systemd/system ]; then
    systemctl daemon-reload
    # The node warns if this kernel has no BBR.
    modprobe -q tcp_bbr || true
  fi
fi
