"""A flock that was stopped while arriving, and then launched with --vm, can be snapshotted once it has arrived,
even if the link node that ran the stop restarted meanwhile.

--control launches every VM."""

import time

from cluster import cluster
from nbd import Disk
from two_sites import attempt, exported, make, uri
from verdict import CONTROL, SetUpFailed, conclude


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "20mbit") as c:
        make(c, mib=32, vms=("a", "b"))
        c.run("launch", "east:shop", "--disks-only")
        job = c.run("move", "east:shop", "west", "--force")["job"]
        c.dev("link", "cut")
        disk = Disk(uri(c, "west:shop", "b"))
        for at in range(1 << 20, 32 << 20, 1 << 20):
            disk.write(at + 512, b"x" * 512)
        disk.flush()
        disk.close()
        stopped = c.run("stop", "west:shop")
        if not stopped.get("finishing_job"):
            raise SetUpFailed(f"the stop finished: {stopped}")
        c.run("launch", "west:shop", "--disks-only", *([] if CONTROL else ["--vm", "a"]))
        runner = c.run("job", "show", stopped["finishing_job"])["runner"]
        for node in c.nodes("west", "link"):
            if node["name"] == runner:
                c.kill(node)
                c.dev("start", runner)
        c.dev("link", "heal")
        c.dev("link", "set", "--link", "1gbit")
        c.run("job", "wait", job)
        began, error = time.time(), None
        while time.time() - began < 75:
            reply, error = attempt(c, "snapshot", "west:shop")
            if reply:
                kept = (
                    exported(c, f"west:shop@{reply['snapshot']}", "b")[(1 << 20) + 512 :][:512]
                    == b"x" * 512
                )
                return (
                    kept,
                    f"snapshot worked after {time.time() - began:.0f} s, and {'has' if kept else 'LACKS'} the stopped VM's writes",
                )
            time.sleep(3)
        return (
            False,
            f"all has arrived and every node is up, yet every snapshot for 75 s failed: {error}",
        )


conclude(scenario)
