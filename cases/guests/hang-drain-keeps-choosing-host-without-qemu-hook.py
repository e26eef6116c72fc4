"""A `node drain` takes a guest of the QEMU hook to a host that has such a hook, if the site has one with room."""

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
  -pidfile $pid -qmp unix:$FLOCKSHIFT_MONITOR,server,nowait $more -device virtio-blk-pci,drive=d \\
  -blockdev "nbd,node-name=n,export=root,server.type=unix,server.path=${3#*socket=}" \\
  -blockdev raw,node-name=d,file=n
"""


def check():
    newer = subprocess.check_output(["scripts/newer-qemu.sh"], text=True).strip()
    hook = HOOK.replace("qemu-system-x86_64", newer)
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 3, "--cache", "64MiB") as c:
        with open("/proc/meminfo") as info:
            half = int(info.readline().split()[1]) // 2
        load(c, "east", "other", vm(c.scratch, "big", memory=f"{half}KiB"))
        busy = c.run("launch", "east:other", "--disks-only")["vms"][0]["host"]
        load(c, "east", "shop", vm(c.scratch, "db"))
        source = c.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
        c.run("stop", "east:shop")
        for host in c.nodes("east", "host"):
            if CONTROL or host["name"] in (busy, source):
                set_hooks(c, host, f"{host['name']}.", qemu=hook)
        need(lambda: c.run("status", "east")["healthy"], 60, "the hosts")
        try:
            assert c.run("launch", "east:shop", "--disks-only")["vms"][0]["host"] == source
            drains = [attempt(c, "node", "drain", "east", source, "--wait") for _ in range(4)]
            now = shown(c, "east:shop", "db")["host"]
            return now != source, f"after 4 drains of {source} it is on {now}; {drains[-1][1]}"
        finally:
            kill_qemus(c)


conclude(check)
