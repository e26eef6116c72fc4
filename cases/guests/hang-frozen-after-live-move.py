# Takes 2 minutes
"""A guest that was slow to freeze for a snapshot is thawed, also if it is moved live or drained meanwhile."""

import time

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need, until

# The guest's agent has the usual freeze hook, in which a database flushes. That takes 90 s here,
# since the move must get to the guest before it ends.
HOOK = b'#!/bin/sh\n[ "$1" != freeze ] || { sleep 90; echo HOOK-DONE > /dev/console; }\n'
SCRIPT = """until [ -e /dev/vport*p1 ] && pidof qemu-ga; do sleep 0.1; done; killall -9 qemu-ga; sleep 1
echo AGENT-UP; exec qemu-ga --path /dev/vport*p1 --statedir /run --pidfile /run/second.pid --fsfreeze-hook=/hook"""


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        load(
            c,
            "east",
            "f",
            vm(
                c.scratch,
                "a",
                "flock=write",
                SCRIPT,
                {"hook": HOOK},
                agent=True,
                more="freeze = true",
            ),
        )
        c.run("launch", "east:f")
        east = console(c, "east:f", "a")
        need(lambda: "AGENT-UP" in east() and "FLOCK-WROTE 5" in east(), 90, "the guest")
        time.sleep(3)
        if c.works("snapshot", "east:f"):
            raise RuntimeError("the snapshot did not run out of time")
        flock = "east:f"
        if not CONTROL and c.works("move", "east:f", "west", "--live", "--max-pause", "5s"):
            flock = "west:f"
            if "HOOK-DONE" in east():
                raise RuntimeError("the move came too late")
        log = console(c, flock, "a")
        need(lambda: "HOOK-DONE" in log(), 150, "the hook")
        time.sleep(3)
        before = log().count("FLOCK-WROTE")
        if until(lambda: log().count("FLOCK-WROTE") > before + 5, 60):
            return True, f"the guest of {flock} was thawed, and writes again"
        now = shown(c, flock, "a")
        return (
            False,
            f"a minute after its freeze hook ended, the guest of {flock} still cannot write; `show` says {now['state']}, error {now.get('error')}",
        )


conclude(check)
