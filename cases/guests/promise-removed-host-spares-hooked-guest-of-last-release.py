"""A host that is upgraded after `node remove --force` ends the guests that its QEMU hook had started under the last release."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import binary, cluster
from hooks import set_hooks
from last_release import last_release
from real_guests import kill_qemus, qemus
from two_sites import make
from verdict import CONTROL, conclude, need, until

HOOK = """#!/bin/sh
cd {0}; [ $FLOCKSHIFT_ACTION != kill ] || {{ kill $(cat pid); sleep 1; exit; }}
qemu-system-x86_64 -M q35 -S -nodefaults -display none -m 32 -daemonize -pidfile {0}/pid \\
  -qmp unix:$FLOCKSHIFT_MONITOR,server,nowait -drive "if=virtio,format=raw,file=$3"
"""


def check():
    present = binary()
    if not CONTROL:
        os.environ["FLOCKSHIFT_BIN"] = str(last_release())
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        set_hooks(c, c.nodes("east", "host")[0], qemu=HOOK.format(c.scratch))
        make(c, mib=1)
        try:
            need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            need(lambda: c.works("node", "remove", "east", host["name"], "--force"), 60, "removal")
            # Until the site refuses it, it would find the guest unassigned and end it for that.
            time.sleep(8)
            c.program = present
            for node in c.nodes("east", "storage"):
                c.kill(node)
            with ThreadPoolExecutor() as pool:
                list(
                    pool.map(lambda node: c.dev("start", node["name"]), c.nodes("east", "storage"))
                )
            c.works("dev", "start", host["name"], "--dir", c.home)
            is_gone = until(lambda: not qemus(c), 60)
            return is_gone, f"its guest {'has ended' if is_gone else 'runs on'}"
        finally:
            kill_qemus(c)


conclude(check)
