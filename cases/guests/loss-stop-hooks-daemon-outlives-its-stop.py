"""A daemon that a stop hook began ends with its `stop`, however that ends: by success, by its timeout,
or with the agent frozen or killed, also together with the process that ran the hook."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks, status_by
from two_sites import make
from verdict import conclude, need, until

# The daemon forks twice and leaves its session. It also drops its environment, unless the keeper is to die.
STOP = """#!/bin/sh
cd {}; name=${{1#*/}}; [ $name = both ] || bare="env -i"
($bare setsid sh -c "sleep 300 & echo \\$! >> $name.daemons" &)
until [ -s $name.daemons ]; do sleep 0.1; done
echo $PPID > $name.new; mv $name.new $name.keeper
[ $name != obeys ] || rm $name.on
"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        status = status_by(f"{c.scratch}/${{1#*/}}.on")
        set_hooks(c, c.nodes("east", "host")[0], stop=STOP.format(c.scratch), status=status)

        def daemons(name):
            alive = []
            for pid in (c.scratch / f"{name}.daemons").read_text().split():
                with suppress(OSError):
                    alive += [int(pid)] * bool(Path(f"/proc/{pid}/cmdline").read_text())
            return alive

        def outlives(name):
            make(c, name, mib=1)
            c.run("launch", f"east:{name}", "--disks-only")
            (c.scratch / f"{name}.on").touch()
            (host,), keeper = c.nodes("east", "host"), c.scratch / f"{name}.keeper"
            stop = start(c, "stop", f"east:{name}", "--timeout", "5s")
            need(keeper.exists, 30, "the stop hook")
            if name in ("obeys", "deaf"):
                need(lambda: finish(stop)[0] == (name == "deaf"), 0, "that outcome")
                return daemons(name)
            need(lambda: daemons(name), 0, "the daemon")
            os.kill(host["pid"], signal.SIGSTOP)
            if name == "both":
                os.kill(int(keeper.read_text()), signal.SIGKILL)
            if name != "frozen":
                c.kill(host)
            if name == "both":
                c.run("stop", f"east:{name}", "--force")
                c.dev("start", host["name"])
            until(lambda: not daemons(name), 8 if name == "frozen" else 2)
            left = daemons(name)
            if name == "frozen":
                os.kill(host["pid"], signal.SIGCONT)
            elif name == "killed":
                c.dev("start", host["name"])
            finish(stop)
            need(lambda: c.run("status", "east")["healthy"], 60, "the host")
            return left

        need(lambda: c.run("status", "east")["healthy"], 60, "the host")
        left = {name: outlives(name) for name in ("obeys", "deaf", "frozen", "killed", "both")}
        for pid in [pid for pids in left.values() for pid in pids]:
            os.kill(pid, signal.SIGKILL)
        return not any(left.values()), f"daemons left: {left}"


conclude(check)
