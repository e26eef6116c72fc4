"""A copy that is cancelled with the link cut stays cancelled, ends so at both sites, and still brings its clone's data."""

from cluster import cluster
from two_sites import get, jobs, make
from verdict import CONTROL, conclude, wait_for

MIB = 1 << 20


def trial(c, flock, rate_after):
    c.dev("link", "set", "--link", "2mbit")
    data = make(c, flock, mib=12)["a"]["d"].read_bytes()
    job = c.run("copy", f"east:{flock}@base", "west", "--detach")["job"]
    wait_for("the offer", lambda: c.run("job", "show", job)["offered"])
    c.run("launch", f"west:{flock}@base", "--as", f"{flock}-twin", "--disks-only")

    def state(site):
        return next(one["state"] for one in jobs(c, site) if one["job"] == job)

    c.dev("link", "cut")
    said = "done" if CONTROL else c.run("job", "cancel", job)["state"]
    c.dev("link", "set", "--link", rate_after)
    c.dev("link", "heal")
    wait_for("the end at west", lambda: state("west") in ("done", "cancelled", "failed"), 120)
    # East's figures come with the report that it acts on.
    wait_for("east to hear", lambda: has_heard(c, job), 60)
    is_whole = all(
        get(c, f"west:{flock}-twin", MIB, at) == data[at : at + MIB]
        for at in range(0, len(data), MIB)
    )
    return said, state("east"), state("west"), is_whole


def has_heard(c, job):
    view = next(one for one in jobs(c, "east") if one["job"] == job)
    return view["bytes_remaining"] == 0 and view["state"] in ("done", "cancelled", "failed")


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--rtt", "10ms") as c:
        # On the fast link the rest of the data can outrun the news of the cancel.
        seen = [trial(c, "slow", "16mbit"), trial(c, "fast", "10gbit")]
        return all(said == east == west and is_whole for said, east, west, is_whole in seen), (
            f"the cancel's answer, the end at east and at west, and whether the clone is whole: {seen}"
        )


conclude(check)
