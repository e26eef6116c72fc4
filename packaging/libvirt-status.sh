#!/bin/sh
# A status hook: says whether the domain that the start hook made is on. Arguments: PROJECT/FLOCK VM NBD-URI...
set -eu
export LIBVIRT_DEFAULT_URI="${LIBVIRT_DEFAULT_URI:-qemu:///system}"
name=$(echo "$1/$2" | tr / :)

# It fails if libvirt does not answer. The list has paused domains too, and those that are shutting down.
running=$(virsh list --name)
if echo "$running" | grep -qxF "$name"; then echo on; else echo off; fi
