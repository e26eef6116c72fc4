"""A hook, and so a hypervisor that it starts, gets none of the capabilities that the service gives the node.

In the control the node has none."""

import subprocess

from cluster import cluster
from hooks import set_hooks
from two_sites import make
from verdict import CONTROL, conclude, need, require_root


def check() -> tuple[bool, str]:
    require_root()
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        seen = c.scratch / "seen"
        start = f"#!/bin/sh\ngrep CapAmb /proc/self/status > {seen}\n"
        set_hooks(c, c.nodes("east", "host")[0], start=start)
        c.kill(host := c.nodes("east", "host")[0])
        rights = [] if CONTROL else ["setpriv", "--inh-caps", "+kill", "--ambient-caps", "+kill"]
        words = [c.program, "dev", "start", host["name"], "--dir", c.home]
        subprocess.run([*rights, *map(str, words)], check=True, stdout=subprocess.DEVNULL)
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        held = int(seen.read_text().split()[1], 16)
        return not held, f"the hook has the capabilities {held:#x}"


conclude(check)
