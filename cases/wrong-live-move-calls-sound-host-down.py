# Expected to fail: see the README's known issues.
"""A live move during which a stopped VM was launched either works or fails with its true cause. It must
not say that a host is down which is up. With --control that VM is launched before the move."""

from cluster import cluster
from real_guests import load, vm
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "2ms") as c:
        load(c, "east", "f", vm(c.scratch, "a"), vm(c.scratch, "b"))
        c.run("launch", "east:f", *([] if CONTROL else ["--vm", "a"]))
        c.dev("link", "cut")
        flags = "--live", "--when", "complete", "--max-pause", "20s", "--detach"
        job = c.run("move", "east:f", "west", *flags)["job"]
        c.works("launch", "east:f", "--vm", "b")
        c.dev("link", "heal")
        need(lambda: c.run("job", "show", job)["ended"], 120, "the move's end", 0.5)
        ended = c.run("job", "show", job)
        need(lambda: all(c.run("status", it)["healthy"] for it in ("east", "west")), 20, "health")
        error = ended.get("error") or ""
        return (
            "is down" not in error,
            f"no node was down, and the move is {ended['state']}: {error}",
        )


conclude(check)
