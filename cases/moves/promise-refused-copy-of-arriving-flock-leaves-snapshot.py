"""A copy with no `@SNAP` that its destination refuses leaves no snapshot, also if the flock was still arriving
when the copy began. With --control it has arrived by then."""

import os

from sites_by_hand import Sites, main
from verdict import need

ALL = "catalog,link,storage,host"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.found("north", "n1", ALL, more=["--capacity", "32MiB"])
    sites.settle("north")
    sites.run("site", "pair", "west", "north")
    sites.load("east", "shop", {"a": os.urandom(48 << 20)})
    sites.run("link", "cap", "east", "west", "off" if control else "1mbit")
    move = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    if control:
        sites.run("job", "wait", move)
    sites.attempt("copy", "west:shop", "north", "--detach")
    sites.run("link", "cap", "east", "west", "off")

    def is_refused() -> bool:
        jobs = sites.run("job", "ls", "west")["jobs"]
        return any(it.get("code") == "full" and not it["runner"] for it in jobs)

    need(is_refused, 60, "the refusal")
    names = [it["name"] for it in sites.run("show", "west:shop")["snapshots"]]
    return not any(name.startswith("copy-") for name in names), f"west has {names}"


main(trial)
