"""A `disk add` that succeeds is seen by the running guest, also if its host was paused while a live move was given up."""

import os
import signal
import subprocess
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
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "600ms") as c:
        load(c, "east", "f", vm(c.scratch, "a", "flock=disks"))
        c.run("launch", "east:f")
        log, agent = console(c, "east:f", "a"), c.nodes("east", "host")[0]["pid"]
        need(lambda: "FLOCK-DISK root" in log(), 90, "the guest")
        socket = shown(c, "east:f", "a")["disks"][0]["nbd_uri"].split("socket=")[1]
        job = c.run("move", "east:f", "west", "--live", "--max-pause", "8s", "--detach")["job"]
        # The socket goes when the guest has been paused.
        need(lambda: not os.path.exists(socket), 90, "the pause")
        os.kill(agent, signal.SIGSTOP)
        try:
            if c.works("job", "wait", job):
                raise RuntimeError("the host was paused too late")
            if CONTROL:
                os.kill(agent, signal.SIGCONT)
                need(
                    lambda: shown(c, "east:f", "a")["state"] == "running", 30, "the guest to go on"
                )
            env = {**os.environ, "FLOCKSHIFT_CONFIG": str(c.home / "config.toml")}
            add = subprocess.Popen(
                [c.program, "disk", "add", "east:f", "a", "data", "--size", "8MiB"],
                env=env,
                stdout=subprocess.DEVNULL,
            )
            time.sleep(3)
        finally:
            os.kill(agent, signal.SIGCONT)
        result = "succeeded" if add.wait(90) == 0 else "failed"
        need(lambda: shown(c, "east:f", "a")["state"] == "running", 30, "the guest to go on")
        is_seen = until(lambda: "FLOCK-DISK data" in log(), 40)
        disks = [disk["name"] for disk in shown(c, "east:f", "a")["disks"]]
        return (
            is_seen,
            f"`disk add` {result} and `show` lists {disks}; the running guest {'sees' if is_seen else 'after 40 s does not see'} the disk",
        )


conclude(check)
