"""Two flocks that the standby's host cannot hold together are rehearsed in two batches, and the report says so.

The clone that is kept makes no dry run fail, and a real move ends it. A real failover ends a rehearsal that waits for
a check. No guest of a clone is left. The guests have nothing to boot, so they use none of their memory."""

import os

from api_calls import Api
from cluster import cluster, noise
from real_guests import load, qemus
from verdict import conclude, need, until

MEMORY_MIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") * 55 // 100 >> 20


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        blank, west = c.scratch / "blank.raw", Api(c.home, "west")
        blank.write_bytes(bytes(1 << 20))
        disks = f'disks = [{{ name = "d", image = "{blank}" }}]'
        for flock in ("a", "b"):
            load(c, "east", flock, f'[[vm]]\nname = "vm"\nmemory = "{MEMORY_MIB}MiB"\n{disks}\n')
            c.run("launch", f"east:{flock}")
            c.run("copy", f"east:{flock}", "west")
        real = set(qemus(c))

        def last() -> dict:
            return c.run("site", "rehearsal", "west")

        report = c.run("site", "rehearse", "east", "west", "--keep", "1h")
        found = [(it["state"], it["batch"], bool(it["clone"])) for it in report["flocks"]]
        if (
            found != [("done", 1, False), ("done", 2, True)]
            or "2 batches" not in report["notes"][0]
        ):
            return False, f"the first report is {report}"
        if not c.works("site", "failover", "east", "west", "--dry-run", "--match", "a"):
            return False, "the clone that is kept makes a dry run fail"
        c.load("east", "small", {"vm": {"d": noise(c.scratch / "d.raw", 1)}}, "one")
        c.run("launch", "east:small", "--disks-only")
        c.run("move", "east:small", "west", "--disks-only")
        if not until(lambda: not last()["kept_until"] and set(qemus(c)) == real, 120):
            return False, f"after a move: {last()}, with the QEMUs {qemus(c)}"

        west.ok("POST", "/v1/site/rehearse", {"from": "east", "match": "a", "check": "none"})
        need(lambda: last()["flocks"][0]["state"] == "checking", 300, "the clone")
        [clone] = set(qemus(c)) - real
        words = ("--force", "--even-if-up", "--match", "a")
        job = c.run("site", "failover", "east", "west", *words)["job"]
        if not until(lambda: last()["ended"] and clone not in qemus(c), 120):
            return False, f"after a failover: {last()}, with the QEMUs {qemus(c)}"
        return job in last()["error"], last()["error"]


conclude(check)
