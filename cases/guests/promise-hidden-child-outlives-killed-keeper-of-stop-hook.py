"""A daemon that a stop hook began ends with its `stop`, also if it has dropped its environment and the
process that ran the hook is killed. In the control it keeps its environment."""

import os
import select
import signal
from contextlib import suppress

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks, status_by
from two_sites import make
from verdict import CONTROL, conclude, need

STOP = """#!/bin/sh
cd {}
({} setsid sh -c 'echo $$ > daemon; exec sleep 900' &)
until [ -s daemon ]; do sleep 0.1; done
echo $PPID > new; mv new keeper
sleep 900
"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        hook = STOP.format(c.scratch, "" if CONTROL else "env -i")
        set_hooks(c, c.nodes("east", "host")[0], stop=hook, status=status_by(f"{c.scratch}/on"))
        make(c, mib=1)
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 200, "the launch")
        (c.scratch / "on").touch()
        stop = start(c, "stop", "east:shop", "--timeout", "300s")
        need((c.scratch / "keeper").exists, 200, "the stop hook")
        daemon = os.pidfd_open(int((c.scratch / "daemon").read_text()))
        try:
            os.kill(int((c.scratch / "keeper").read_text()), signal.SIGKILL)
            finish(stop, 400)
            has_ended = bool(select.select([daemon], [], [], 10)[0])
            return has_ended, f"the daemon {'ended with' if has_ended else 'outlived'} the stop"
        finally:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(daemon, signal.SIGKILL)


conclude(check)
