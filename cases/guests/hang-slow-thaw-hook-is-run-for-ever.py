"""One snapshot runs a guest's thaw hook a few times at most, also if that hook takes 7 s.

Such a hook starts a database again. QEMU's agent runs it at every request to thaw, even with nothing
frozen. In the control it takes 2 s."""

import time

from client_tools import attempt
from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, conclude, need

SCRIPT = """until [ -e /dev/vport*p1 ] && pidof qemu-ga; do sleep 0.1; done
killall -9 qemu-ga; sleep 1; echo AGENT-UP
exec qemu-ga --path /dev/vport*p1 --statedir /run --pidfile /run/second.pid -F/hook"""
HOOK = f"#!/bin/sh\necho HOOK-$1 >/dev/console\n[ $1 = freeze ] || sleep {2 if CONTROL else 7}\n"


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        more = dict(files={"hook": HOOK.encode()}, agent=True, more="freeze = true")
        load(c, "east", "f", vm(c.scratch, "db", script=SCRIPT, **more))
        c.run("launch", "east:f")
        said = console(c, "east:f", "db")
        need(lambda: "AGENT-UP" in said(), 120, "the guest's agent")
        need(lambda: attempt(c, "snapshot", "east:f") and "HOOK-freeze" in said(), 60, "a freeze")
        time.sleep(40)
        thaws = said().count("HOOK-thaw")
        error = attempt(c, "snapshot", "east:f")[1].get("error")
        is_frozen_again = said().count("HOOK-freeze") > 1
        saw = f"one snapshot ran the thaw hook {thaws} times in 40 s; the next one's error: {error}"
        return thaws <= 3 and is_frozen_again, saw


conclude(check)
