# Expected to fail: see the README's known issues.
# Takes 2 minutes
"""A move that fails on its `--max-pause` does not take its project past `--snapshots`, and can be tried again as its error advises."""

import os

from sites_by_hand import main
from verdict import SetUpFailed, until

QUOTA = 3


def trial(s, control):  # In the control the bound can be met.
    def used():
        return {
            site: s.run("project", "ls", site)["projects"][0]["usage"]["snapshots"]
            for site in ("east", "west")
        }

    def move(bound):
        flags = ["--when", "complete", "--max-pause", bound]
        return s.attempt("move", "east:shop", "west", *flags, timeout=240)

    s.found_pair()
    for site in "east", "west":
        s.run("project", "set", site, "default", "--snapshots", QUOTA)
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    if not control and move("1ms")[0]:
        raise SetUpFailed("the bound was met")
    is_within = until(lambda: max(used().values()) <= QUOTA, 5)
    counts, (is_moved, why) = used(), move("10s")
    return bool(is_within) and is_moved, (
        f"with quotas of {QUOTA} it has the snapshots {counts}; with a longer bound: {is_moved or why}"
    )


main(trial)
