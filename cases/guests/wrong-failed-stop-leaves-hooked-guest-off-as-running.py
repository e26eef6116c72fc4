"""An idle guest of another hypervisor that obeys its stop hook is stopped, or else booted again, also if the agent has restarted under it."""

import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import nbd
from cluster import cluster
from hooks import status_by
from two_sites import attempt, make
from verdict import CONTROL, conclude, need, until

# It would dial again at its guest's next request, as QEMU does, but has nothing left to write.
HYPERVISOR = """import os, sys, time
from nbd import Disk
disk = Disk(sys.argv[1]); disk.write(0, bytes(4096)); disk.flush()
open("pid", "w").write(str(os.getpid())); time.sleep(600)"""
START = """#!/bin/sh
cd {}; [ -e pid ] && exit
PYTHONPATH={} setsid {} hypervisor.py "$3" < /dev/null > /dev/null 2>&1 &
until [ -s pid ]; do sleep 0.1; done
"""
STOP = "#!/bin/sh\ncd {}; [ ! -e pid ] || kill $(cat pid); rm -f pid\n"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        (host,), pid = c.nodes("east", "host"), c.scratch / "pid"
        (c.scratch / "hypervisor.py").write_text(HYPERVISOR)
        with open(c.home / host["name"] / "node/node.toml", "a") as settings:
            for kind, text in ("start", START), ("stop", STOP), ("status", status_by("{}/pid")):
                hook = c.scratch / kind
                hook.write_text(text.format(c.scratch, Path(nbd.__file__).parent, sys.executable))
                hook.chmod(0o755)
                settings.write(f'{kind}_hook = "{hook}"\n')

        def restart_agent():
            c.kill(c.nodes("east", "host")[0])
            c.dev("start", host["name"])

        def state():
            return c.run("show", "east:shop")["vms"][0]["state"]

        restart_agent()
        make(c, mib=1)
        try:
            need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
            if not CONTROL:
                restart_agent()
                need(lambda: state() == "serving", 60, "the agent")
            if not (error := attempt(c, "stop", "east:shop", "--timeout", "25s")[1]):
                return True, "it stopped"
            if until(pid.exists, 20):
                return True, "the stop failed, and the guest was booted again"
            again = attempt(c, "stop", "east:shop", "--timeout", "25s")[1]
            return False, f"it obeyed, stays off and shows as {state()}: {error}; again: {again}"
        finally:
            with suppress(OSError):
                os.kill(int(pid.read_text()), signal.SIGKILL)


conclude(check)
