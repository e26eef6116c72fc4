"""A restored destination ends a copy that its source has since ended and collected.

In the control the source keeps the snapshot, so all of it arrives, and the copy ends as it did at its source."""

import os

from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    sites.run("link", "cap", "east", "west", "1mbit")
    job = sites.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: sites.run("job", "ls", "west")["jobs"], 30, "the offer")
    sites.run("site", "backup", "west", "backup.json")
    sites.run("job", "cancel", job)
    jobs_end(sites, "west")
    need(lambda: not sites.run("job", "ls", "east")["jobs"][0]["runner"], 30, "the parting")
    if not control:
        sites.run("rm", "east:shop", "--yes")
        need(lambda: sites.run("gc", "east")["bytes_freed"] >= 32 << 20, 60, "collection")
    sites.stop("w1")
    sites.restore("w1", "backup.json")
    sites.start("w1")
    need(lambda: sites.status("west"), 60, "the restored site")
    sites.run("link", "cap", "east", "west", "off")

    def copy():
        return next(one for one in sites.run("job", "ls", "west")["jobs"] if one["job"] == job)

    until(lambda: copy()["ended"], 90)
    if control:
        sites.run("verify", "west:shop@one")
    return copy()["state"] == ("cancelled" if control else "failed"), f"the copy is {copy()}"


main(trial)
