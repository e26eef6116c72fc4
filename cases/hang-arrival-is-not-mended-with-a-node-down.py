"""With one of its three storage nodes down, a destination still mends an arriving flock from a third site.

In the control no node is down."""

import os

from lose_chunks import lose_in
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until

AT = 7 << 20


def trial(s, control):
    images = {"a": os.urandom(8 << 20)}
    s.site("west", {"w": "catalog,link,host", **{f"s{n}": "storage" for n in range(3)}})
    for site, flock in ("east", "shop"), ("north", "twin"):
        s.site(site, {site[0]: ALL})
        s.run("site", "pair", site, "west")
        s.load(site, flock, images)
    need(lambda: lose_in(s.home / "e/data", images["a"][AT + 100 : AT + 200]), 0, "the loss")
    if not control:
        s.stop("s0")
    s.run("link", "cap", "east", "west", "16mbit")
    job = s.run("move", "east:shop", "west", "--disks-only")["job"]

    if not until(lambda: s.run("job", "show", job)["state"] == "done", 70, 1):
        status = s.status("west")
        return False, f"damaged: {status['damaged']}; {status['problems'][-1]}"
    return s.export("west:shop") == images, "it is exported"


main(trial)
