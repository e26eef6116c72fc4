"""Writes that `import --update` replaces stay in a snapshot until an operator deletes it.

The flock has just moved, and is protected under the quota that projects.md advises beside its import.
In the control one more block is written after the move."""

import time

from partitioned_sites import jobs_end, put, text_of
from sites_by_hand import Sites, main
from verdict import need

KEEP = 2
SITES = "east", "west"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def names(site: str) -> list[str]:
        return [it["name"] for it in s.run("show", f"{site}:shop")["snapshots"]]

    s.found_pair()
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "orders")
    s.run("stop", "east:shop")
    s.run("move", "east:shop", "west", "--keep-stopped")
    jobs_end(s, "east")
    if control:
        s.run("launch", "west:shop", "--disks-only")
        put(s, "west:shop", "more", 8192)
        s.run("stop", "west:shop")
    s.load("west", "shop", {"a": b"new".ljust(1 << 20, b".")}, "two", "--update")
    before = names("west")
    for site in SITES:
        s.run("project", "set", site, "default", "--snapshots", 1 + KEEP + 2)
    s.run("protect", "west:shop", "east", "--every", "2s", "--keep-last", KEEP)
    need(lambda: s.run("show", "west:shop")["protection"]["snapshot"], 60, "the first copy")
    time.sleep(12)
    s.run("protect", "west:shop", "--off")
    jobs_end(s, "west")
    left = [f"{site}:shop@{name}" for site in SITES for name in names(site)]
    holders = [it for it in left if text_of(s.export(it)["a"]) == "orders"]
    return bool(holders), f"west had {before}; of {left}, these have the flushed write: {holders}"


main(trial)
