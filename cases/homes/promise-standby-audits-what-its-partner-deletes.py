"""A standby's audit log counts every snapshot that the home's schedule made it delete, and gives the rule.

In the control the rule stays as it is."""

import os

from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def names():
        return {it["name"] for it in s.run("show", "west:shop")["snapshots"]} - {"one"}

    s.found_pair()
    s.load("east", "shop", {"db": os.urandom(4096)})
    s.run("copy", "east:shop@one", "west")
    s.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 100)
    need(lambda: len(names()) > 4, 60, "five copies")
    s.run("protect", "east:shop", "--off")
    jobs_end(s, "east"), jobs_end(s, "west")
    before = names()
    s.run(
        "protect",
        "east:shop",
        "west",
        "--every",
        "7d",
        "--keep-last",
        100 if control else 1,
        "--yes",
    )
    need(lambda: names() - before and (control or len(names()) == 1), 60, "the new rule")
    entries = s.run("audit", "west", "--credential", "(site east)")["entries"]
    words = [dict(word.split("=") for word in it["details"].split()) for it in entries]
    is_right = sum(int(it["deleted"]) for it in words) == len(before - names())
    is_right &= all(it["keep_last"] == "1" for it in words)
    is_right &= not s.run("audit", "west", "prune", "--project", "other")["entries"]
    is_right &= not s.run("audit", "east", "prune")["entries"]
    return is_right, f"west lost {len(before - names())} snapshots, and logged {words}"


main(trial)
