"""On a host with no hooks, an unknown program whose connection an agent's restart has broken may be a relay. So a plain
`stop` is refused, also once it has dialled again and left cleanly, and `--force` then keeps its write.
With --control the agent is not restarted, and a plain `stop` works once the client has left."""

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
        if CONTROL or not error:
            return CONTROL and not error, error or "the stop worked once the client had left"
        c.run("stop", "east:shop", "--force")
        c.run("launch", "east:shop", "--disks-only")
        is_kept = Disk(uri(c, "east:shop")).read(0, 4) == b"data"
        has_advice = "status_hook" in error and "--force" in error
        return is_kept and has_advice, f"{error}; after `--force` the write is kept: {is_kept}"


conclude(check)
