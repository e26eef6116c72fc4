"""When `stop` fails at its --timeout, the guests that did shut down are booted again, also if a node restarted meanwhile."""

import os
import subprocess
import sys
import time

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        load(c, "east", "f", vm(c.scratch, "quick"), vm(c.scratch, "deaf", "flock=deaf"))
        c.run("launch", "east:f")
        need(
            lambda: all(
                "FLOCK-READY" in console(c, "east:f", name)() for name in ("quick", "deaf")
            ),
            90,
            "the guests",
        )
        env = {**os.environ, "FLOCKSHIFT_CONFIG": str(c.home / "config.toml")}
        stop = subprocess.Popen(
            [c.program, "stop", "east:f", "--timeout", "20s"],
            env=env,
            stderr=subprocess.PIPE,
            text=True,
        )
        need(
            lambda: shown(c, "east:f", "quick")["state"] == "off",
            15,
            "the quick guest to shut down",
        )
        if not CONTROL:
            # With --agent the host's agent restarts. Otherwise each link node does, one at a time, so the job's does too.
            for node in c.nodes("east", "host" if "--agent" in sys.argv else "link"):
                c.kill(node)
                time.sleep(0.5)
                c.dev("start", node["name"])
                time.sleep(1)
        said = stop.communicate(timeout=120)[1].strip()
        if "did not shut down" not in said:
            raise RuntimeError(f"stop said {said!r}")
        is_back = until(lambda: shown(c, "east:f", "quick")["state"] == "running", 30)
        states = {it["name"]: it["state"] for it in c.run("show", "east:f")["vms"]}
        return (
            is_back,
            f"`stop` failed at its timeout, and {'then' if is_back else '30 s later'} the VMs are {states}",
        )


conclude(check)
