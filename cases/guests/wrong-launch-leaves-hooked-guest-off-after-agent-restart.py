"""`launch` runs the start hook for a guest that has gone, also if it went while its host's agent was away."""

import os
import signal
from pathlib import Path

from cluster import cluster, noise
from hooks import set_hooks, status_by
from real_guests import kill_qemus, qemus
from verdict import CONTROL, conclude, need, until

START = """#!/bin/sh
cd {0}; [ -e $2.pid ] && exit
qemu-system-x86_64 -M q35 -S -nodefaults -display none -m 32 -daemonize -pidfile {0}/$2.pid \\
  -drive "if=virtio,format=raw,file=$3"
"""
STOP = """#!/bin/sh
cd {0}; [ ! -e $2.pid ] || kill $(cat $2.pid)
"""


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        host = c.nodes("east", "host")[0]
        set_hooks(
            c,
            host,
            start=START.format(c.scratch),
            stop=STOP.format(c.scratch),
            status=status_by(f"{c.scratch}/$2.pid"),
        )

        def end_guest():
            pid = int((c.scratch / "a.pid").read_text())
            os.kill(pid, signal.SIGTERM)
            need(lambda: pid not in qemus(c), 30, "QEMU to end")
            need(lambda: not Path(c.scratch / "a.pid").exists(), 30, "its pid file to go")

        try:
            c.load("east", "f", {"a": {"root": noise(c.scratch / "a.raw", 1)}}, "one")
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            if CONTROL:
                end_guest()
            c.kill(c.nodes("east", "host")[0])
            c.dev("start", host["name"])
            need(lambda: c.run("show", "east:f")["vms"][0]["state"] == "serving", 60, "the agent")
            if not CONTROL:
                # It has no `reconnect`, as under libvirt 9.0, so its operator destroys it.
                end_guest()
            states = []

            def boots():
                states.append(c.run("launch", "east:f", "--disks-only")["vms"][0]["state"])
                return qemus(c)

            # For longer than the agent waits for a client to come back.
            is_up = bool(until(boots, 25, pause=2))
            return is_up, f"{len(states)} launches said {set(states)}; a QEMU runs: {is_up}"
        finally:
            kill_qemus(c)


conclude(check)
