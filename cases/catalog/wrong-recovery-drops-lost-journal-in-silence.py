# Takes 2 minutes
"""Flushed writes that are lost with all their storage nodes show as damage, also after `site recover --lost`.

The operator follows "Too few storage nodes" in docs/troubleshooting.md. No voter is lost and no backup is restored. The
paired site has the flock's snapshot, so only the later write is gone. In the control that is copied too."""

import os

from nbd import NbdError
from partitioned_sites import ALL, get, put
from sites_by_hand import Sites, main
from verdict import Refused, need, until

LOST = ["s1", "s2", "s3"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c1": "catalog,link", **dict.fromkeys(LOST, "storage"), "h": "host"}, True)
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"a": b"imported".ljust(4096, b".") + os.urandom(1 << 20)})
    s.run("copy", "east:shop@one", "west")
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "flushed")
    if control:
        s.run("snapshot", "east:shop@two")
        s.run("copy", "east:shop@two", "west")

    s.stop(*LOST)
    need(lambda: s.recover("c1", LOST), 120, "the recovery", 1)
    need(lambda: s.token("east"), 60, "the recovered catalog")
    for name in "s4", "s5", "s6":
        s.join("east", name, "storage")
    for name in LOST:
        need(lambda: s.run("node", "remove", "east", name, "--force"), 60, f"{name}'s removal")

    def is_calm() -> bool:
        jobs = s.run("job", "ls", "east")["jobs"]
        s.run("gc", "east")
        return all(it["ended"] for it in jobs) and s.status("east")["healthy"]

    until(is_calm, 90, 2)
    status = s.status("east")
    try:
        s.run("launch", "east:shop", "--disks-only")
        found = get(s, "east:shop")
    except (Refused, NbdError, OSError) as error:
        return not control, f"the disk is not served: {error}"
    is_named = "shop" in str(status["problems"])
    return found == "flushed" or is_named, f"it reads {found!r}; problems: {status['problems']}"


main(trial)
