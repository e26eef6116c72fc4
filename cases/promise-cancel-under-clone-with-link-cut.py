# Expected to fail: see the known issues in the README.
"""`job cancel` of a copy that a clone depends on is refused, or else both sites agree on how the job ended."""

import time

from cluster import cluster, uris
from nbd import Disk
from two_sites import attempt, jobs, make, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "16mbit") as c:
        data = make(c, mib=24)["a"]["d"].read_bytes()
        job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
        wait_for("the offer", lambda: c.run("job", "show", job)["offered"])
        clone = c.run("launch", "west:shop@base", "--as", "twin", "--disks-only")
        time.sleep(2)  # The source has had several reports since the clone began.
        if not CONTROL:
            c.dev("link", "cut")
        reply, _refusal = attempt(c, "job", "cancel", job)
        c.dev("link", "heal")

        def state(site):
            return next(j["state"] for j in jobs(c, site) if j["job"] == job)

        wait_for(
            "the copy to end at west",
            lambda: state("west") in ("done", "cancelled", "failed"),
            90,
            0.5,
        )
        time.sleep(5)
        east, west = state("east"), state("west")
        waited, _ = attempt(c, "job", "wait", job)
        disk = Disk(uris(clone)[("a", "d")])
        is_whole = all(
            disk.read(at, 1 << 20) == data[at : at + (1 << 20)]
            for at in range(0, len(data), 1 << 20)
        )
        answer = f"answered `{reply['state']}`" if reply else "was refused"
        return is_whole and east == west, (
            f"the cancel {answer}; the job ended {east} at east and {west} at west, `job wait` "
            f"{'succeeds' if waited else 'fails'}, west lists {snapshots(c, 'west:shop')}, "
            f"and the clone's bytes are {'right' if is_whole else 'WRONG'}"
        )


conclude(scenario)
