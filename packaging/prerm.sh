#!/bin/sh
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
  deb-systemd-invoke stop flockshift.service
  rm -f /etc/systemd/system/multi-user.target.wants/flockshift.service
fi
