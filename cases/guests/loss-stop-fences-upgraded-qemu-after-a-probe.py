"""After an upgrade from the last release, `stop` goes by whether a hooked QEMU that has yet to dial still runs, whatever other clients do."""

import os

from cluster import binary, cluster
from hooks import set_hooks, status_by
from last_release import last_release
from real_guests import kill_qemus, qemus
from two_sites import make, put
from verdict import CONTROL, conclude, need

START = """#!/bin/sh
cd {0}; [ -e pid ] && exit
qemu-system-x86_64 -M q35 -S -nodefaults -display none -m 32 -daemonize -pidfile {0}/pid \\
  -drive "if=virtio,format=raw,file=$3"
"""
STOP = "#!/bin/sh\ncd {0}; [ ! -e obeys ] || kill $(cat pid)\n"


def check():
    present = binary()
    if not CONTROL:
        os.environ["FLOCKSHIFT_BIN"] = str(last_release())
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        (host,) = c.nodes("east", "host")
        set_hooks(
            c,
            host,
            start=START.format(c.scratch),
            stop=STOP.format(c.scratch),
            status=status_by(f"{c.scratch}/pid"),
        )
        make(c, mib=1)
        try:
            need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
            c.program = present
            for node in sorted(c.dev("status")["nodes"], key=lambda it: "host" in it["roles"]):
                c.kill(node)
                c.dev("start", node["name"])
            need(lambda: c.run("show", "east:shop")["vms"][0]["state"] == "serving", 60, "an agent")
            put(c, "east:shop", b"another client")
            if c.works("stop", "east:shop", "--timeout", "6s"):
                return False, f"`stop` succeeded, and {len(qemus(c))} QEMU runs"
            (c.scratch / "obeys").touch()
            is_stopped = c.works("stop", "east:shop", "--timeout", "30s")
            return is_stopped, f"`stop` waited for QEMU, and worked once it obeyed: {is_stopped}"
        finally:
            kill_qemus(c)


conclude(check)
