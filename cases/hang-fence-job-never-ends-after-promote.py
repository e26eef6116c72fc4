# Expected to fail: see the known issues in the README.
"""A `fence` job ends once a later `promote` has made it needless.

--control lets the fence finish before the second promotion."""

import os

from cluster import cluster
from nbd import Disk
from two_sites import attempt, jobs, make, put, uri
from verdict import CONTROL, SetUpFailed, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "20mbit") as c:
        make(c, mib=2)
        c.run("copy", "east:shop", "west")
        c.run("disk", "resize", "east:shop", "a", "d", "64MiB")
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", os.urandom(32 << 20))
        c.run("move", "east:shop", "west", "--force")
        disk = Disk(uri(c, "west:shop"))
        for at in range(0, 32 << 20, 1 << 16):
            disk.write(at + 512, b"x" * 512)
        disk.flush()

        def fences():
            return [job for job in jobs(c, "west") if job["kind"] == "fence"]

        c.run("promote", "east:shop", "--force")
        wait_for(
            "the fence", lambda: fences() and (not CONTROL or fences()[0]["ended"]), pause=0.01
        )
        c.dev("link", "cut")
        if not c.run("promote", "west:shop", "--force")["set_aside_as"] and not CONTROL:
            raise SetUpFailed("the fence had finished")
        c.dev("link", "set", "--link", "1gbit")
        c.dev("link", "heal")
        job = fences()[0]["job"]
        attempt(c, "job", "wait", job, "--timeout", "40s")
        view = c.run("job", "show", job)
        return (
            bool(view["ended"]),
            f"the fence job is {view['state']}: {view['error']}; cancel: {attempt(c, 'job', 'cancel', job)[1]}",
        )


conclude(scenario)
