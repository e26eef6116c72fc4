"""A copy from east that was cancelled, and that a restore of west's catalog has opened again."""

import os
from collections.abc import Callable

from partitioned_sites import jobs_end
from verdict import need


def restore_cancelled_copy(sites, is_collected: bool) -> Callable[[], dict]:
    """Returns what reads the job at west."""
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    sites.run("link", "cap", "east", "west", "1mbit")
    job = sites.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: sites.run("job", "ls", "west")["jobs"], 30, "the offer")
    sites.run("site", "backup", "west", "backup.json")
    sites.run("job", "cancel", job)
    jobs_end(sites, "west")
    need(lambda: not sites.run("job", "ls", "east")["jobs"][0]["runner"], 30, "the parting")
    if is_collected:
        sites.run("rm", "east:shop", "--yes")
        need(lambda: sites.run("gc", "east")["bytes_freed"] >= 32 << 20, 60, "collection")
    sites.stop("w1")
    sites.restore("w1", "backup.json")
    sites.start("w1")
    need(lambda: sites.status("west"), 60, "the restored site")
    sites.run("link", "cap", "east", "west", "off")

    def copy():
        return next(one for one in sites.run("job", "ls", "west")["jobs"] if one["job"] == job)

    return copy
