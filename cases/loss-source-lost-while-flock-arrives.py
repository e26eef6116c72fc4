# Expected to fail: see the known issues in the README.
"""A flock that `move` has handed over can be exported whole, with the writes flushed since, after its source is lost."""

from cluster import cluster
from two_sites import attempt, block, get, make, put
from verdict import CONTROL, conclude


def check():  # The control moves with `--when complete`.
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "4mbit") as c:
        image, order = make(c, mib=12)["a"]["d"].read_bytes(), block("paid")
        when = "complete" if CONTROL else "ready"
        c.run("move", "east:shop", "west", "--disks-only", "--when", when)
        put(c, "west:shop", order)
        for node in c.dev("status")["nodes"]:
            if node["site"] == "east":
                c.kill(node)
        is_kept = get(c, "west:shop") == order
        _, error = attempt(c, "export", "west:shop", c.scratch / "out", timeout=40)
        saved = None if error else (c.scratch / "out/a/d.raw").read_bytes()
        return saved == order + image[len(order) :], (
            f"the flushed block reads back: {is_kept}; export: {error[-140:] if error else 'done'}"
        )


conclude(check)
