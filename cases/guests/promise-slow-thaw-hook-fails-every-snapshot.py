"""A guest whose own hook takes 7 s to start its database again after the thaw can be snapshotted, as in 0.8.0.

It was frozen at the cut, and its agent runs that hook only once all is thawed. In the control the
hook spends the same 7 s before the freeze."""

import time

from client_tools import attempt
from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, SetUpFailed, conclude, need

SCRIPT = """until [ -e /dev/vport*p1 ] && pidof qemu-ga; do sleep 0.1; done
killall -9 qemu-ga; sleep 1; echo AGENT-UP
exec qemu-ga --path /dev/vport*p1 --statedir /run --pidfile /run/second.pid -F/hook"""
HOOK = f"#!/bin/sh\n[ $1 != {'freeze' if CONTROL else 'thaw'} ] || sleep 7\n".encode()


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        frozen = dict(agent=True, more="freeze = true")
        load(c, "east", "f", vm(c.scratch, "db", script=SCRIPT, files={"hook": HOOK}, **frozen))
        c.run("launch", "east:f")
        need(lambda: "AGENT-UP" in console(c, "east:f", "db")(), 120, "the guest's agent")
        time.sleep(5)
        status, said = attempt(c, "snapshot", "east:f")
        if status and "does not answer" in said["error"]:
            raise SetUpFailed("the guest's agent was not up")
        return not status, f"the snapshot failed: {said['error']}" if status else "it was saved"


conclude(check)
