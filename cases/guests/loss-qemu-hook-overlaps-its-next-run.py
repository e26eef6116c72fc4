"""A QEMU hook that outlives its agent ends before the next agent runs it again, so the VM has one QEMU.
In the control the agent is not killed."""

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks
from real_guests import kill_qemus, qemus, shown
from two_sites import make
from verdict import CONTROL, conclude, need

# It looks whether QEMU runs, takes a while to prepare, and starts it.
HOOK = """#!/bin/sh
cd {0}; [ $FLOCKSHIFT_ACTION = start ] && [ ! -e $FLOCKSHIFT_MONITOR ] || exit 0
echo begins >> runs; sleep 8
qemu-system-x86_64 -S -nodefaults -display none -m 32 -daemonize -name {1}/ \\
  -qmp unix:$FLOCKSHIFT_MONITOR,server,nowait -drive "if=virtio,format=raw,file=$3"
echo ends >> runs
"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        set_hooks(c, c.nodes("east", "host")[0], qemu=HOOK.format(c.scratch, c.home))
        make(c, mib=1)
        runs = c.scratch / "runs"
        try:
            launch = start(c, "launch", "east:shop", "--disks-only")
            need(runs.exists, 30, "the hook")
            if not CONTROL:
                (host,) = c.nodes("east", "host")
                c.kill(host)
                c.dev("start", host["name"])
            finish(launch)
            need(lambda: shown(c, "east:shop", "a")["state"] == "running", 60, "the guest")
            count, steps = len(qemus(c)), runs.read_text().split()
            return count == 1 and steps == ["begins", "ends"], f"{count} QEMUs; the hook {steps}"
        finally:
            kill_qemus(c)


conclude(check)
