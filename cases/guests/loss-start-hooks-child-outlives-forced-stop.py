"""No hypervisor of a launch that `stop --force` ended during its start hook writes to the next launch's disk."""

import sys
from pathlib import Path

import nbd
from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks
from two_sites import block, get, make, put
from verdict import CONTROL, conclude, need, until

# A tool that starts a hypervisor, and is slow the first time.
TOOL = """import os, sys, time
from nbd import Disk
if not os.path.exists("began"):
    open("began", "w")
    for _ in range(600):
        if os.path.exists("go"):
            disk = Disk(sys.argv[1]); disk.write(0, b"old launch"); disk.flush()
            break
        time.sleep(0.1)"""
START = '#!/bin/sh\nset -e; cd {}; export PYTHONPATH={}\n{} {} tool.py "$3"\necho started\n'


def check():  # In the control the hook runs the tool with `exec`, and so has no child.
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        (c.scratch / "tool.py").write_text(TOOL)
        hook = START.format(c.scratch, Path(nbd.__file__).parent, "exec" * CONTROL, sys.executable)
        set_hooks(c, c.nodes("east", "host")[0], start=hook)
        make(c, mib=1)
        launch = start(c, "launch", "east:shop", "--disks-only")
        need((c.scratch / "began").exists, 30, "the start hook")
        c.run("stop", "east:shop", "--force")
        finish(launch)
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("new launch"))
        (c.scratch / "go").touch()
        until(lambda: get(c, "east:shop", 10) != b"new launch", 5)
        held = get(c, "east:shop", 10)
        return held == b"new launch", f"the second launch's disk holds {held}"


conclude(check)
