"""A guest whose agent refused to freeze, and which runs and writes, can still be moved live and drained."""

import time

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, SetUpFailed, conclude, need

SCRIPT = """until [ -e /dev/vport*p1 ] && pidof qemu-ga; do sleep 0.1; done; killall -9 qemu-ga; sleep 1
echo AGENT-UP; exec qemu-ga --path /dev/vport*p1 --statedir /run --pidfile /run/second.pid -b guest-fsfreeze-freeze,guest-fsfreeze-thaw"""


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link-nodes", 1) as c:
        load(
            c,
            "east",
            "f",
            vm(c.scratch, "a", "flock=write", SCRIPT, agent=True, more="freeze = true"),
        )
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: "AGENT-UP" in log() and "FLOCK-WROTE 5" in log(), 120, "the guest")
        time.sleep(4)
        if not CONTROL and c.works("snapshot", "east:f"):
            raise SetUpFailed("the agent did not refuse")
        before = log().count("FLOCK-WROTE")
        need(lambda: log().count("FLOCK-WROTE") > before + 5, 30, "more writes")
        drained = c.works(
            "node", "drain", "east", shown(c, "east:f", "a")["host"], "--wait", timeout=90
        )
        moved = c.works("move", "east:f", "west", "--live", "--max-pause", "10s", timeout=90)
        return (
            drained and moved,
            f"the guest was never frozen, and writes; drained: {drained}, moved live: {moved}",
        )


conclude(check)
