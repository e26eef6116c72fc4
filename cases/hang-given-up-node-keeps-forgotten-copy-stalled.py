"""A restored destination ends a copy that its source has since ended and collected, also if the source has given up a dead node.

Needs cc. In the control no node dies."""

import os

from given_up import give_up
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link", **{f"s{n}": "storage" for n in range(1, 5)}})
    s.site("west", {"w1": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    if not control:
        give_up(s, "s4", "s1")  # Before there is any data, so it never had a chunk.
    s.load("east", "shop", {"a": os.urandom(32 << 20)})
    s.run("link", "cap", "east", "west", "1mbit")
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: s.run("job", "ls", "west")["jobs"], 30, "the offer")
    s.run("site", "backup", "west", "backup.json")
    s.run("job", "cancel", job)
    jobs_end(s, "west")
    need(lambda: not s.run("job", "ls", "east")["jobs"][0]["runner"], 30, "the parting")
    s.run("rm", "east:shop", "--yes")
    need(lambda: s.run("gc", "east")["bytes_freed"] >= 32 << 20, 60, "collection")
    s.stop("w1"), s.restore("w1", "backup.json"), s.start("w1")
    need(lambda: s.status("west"), 60, "the restored site")
    s.run("link", "cap", "east", "west", "off")

    def copy():
        return next(one for one in s.run("job", "ls", "west")["jobs"] if one["job"] == job)

    until(lambda: copy()["ended"], 90, 1)
    last = copy()
    return last[
        "state"
    ] == "failed", f"the copy is {last['state']}: {last['step']}; {last['error']}"


main(trial)
