"""On a host with no hooks, a client that is no relay blocks a plain `stop` after an agent's restart, until it has dialled
again and left cleanly. With --control the agent is not restarted."""

from cluster import cluster
from nbd import Disk
from two_sites import attempt, make, uri
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        disk = Disk(uri(c, "east:shop"))
        disk.write(0, b"data")
        if not CONTROL:
            (host,) = c.nodes("east", "host")
            c.kill(host)
            c.dev("start", host["name"])
            need(lambda: c.run("show", "east:shop")["vms"][0]["state"] == "serving", 30, "the host")
        if c.works("stop", "east:shop"):
            return False, "a plain stop succeeded before the client had left"
        (disk if CONTROL else Disk(uri(c, "east:shop"))).close()
        error = attempt(c, "stop", "east:shop")[1]
        return not error, error or "the stop worked once the client had left"


conclude(check)
