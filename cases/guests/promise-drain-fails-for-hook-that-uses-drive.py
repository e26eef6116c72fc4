"""A guest whose QEMU hook gives its disk by `-drive` moves live under a newer QEMU, twice."""

import subprocess

from client_tools import attempt
from cluster import cluster
from hooks import set_hooks
from real_guests import kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need

HOOK = """#!/bin/sh
pid=$0.pid; [ $FLOCKSHIFT_ACTION != kill ] || { [ ! -e $pid ] || kill $(cat $pid); sleep 1; exit; }
[ $FLOCKSHIFT_ACTION != receive ] || more="-incoming defer"
qemu-system-x86_64 -M ${FLOCKSHIFT_MACHINE:-q35} -S -nodefaults -display none -m 128 -daemonize \\
  -pidfile $pid -qmp unix:$FLOCKSHIFT_MONITOR,server,nowait DISK $more
"""
DRIVE = '-drive "if=virtio,format=raw,file=$3"'
BLOCKDEV = """-device virtio-blk-pci,drive=d \\
  -blockdev "nbd,node-name=d,export=root,server.type=unix,server.path=${3#*socket=}" """


def check():
    newer = subprocess.check_output(["scripts/newer-qemu.sh"], text=True).strip()
    hook = HOOK.replace("DISK", BLOCKDEV if CONTROL else DRIVE).replace("qemu-system-x86_64", newer)
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 3, "--cache", "64MiB") as c:
        load(c, "east", "shop", vm(c.scratch, "db"))
        for host in c.nodes("east", "host"):
            set_hooks(c, host, f"{host['name']}.", qemu=hook)
        need(lambda: c.run("status", "east")["healthy"], 60, "the hosts")
        try:
            c.run("launch", "east:shop", "--disks-only")
            for _ in range(2):
                source = shown(c, "east:shop", "db")["host"]
                said = attempt(c, "node", "drain", "east", source, "--wait")[1]
                now = shown(c, "east:shop", "db")
                if now["host"] == source or now["state"] != "running" or now.get("error"):
                    return False, f"the drain of {source} said {said}, and left {now}"
            return True, "it moved twice"
        finally:
            kill_qemus(c)


conclude(check)
