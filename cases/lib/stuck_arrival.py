"""A move to a site with a storage node down. Only a third site has a chunk of each disk."""

import os

from lose_chunks import lose_in
from partitioned_sites import ALL
from verdict import need, until


def trial(s, control, vms: str, mib: int):
    at = (mib - 1) << 20
    images = {vm: os.urandom(mib << 20) for vm in vms}
    s.site("west", {"w": "catalog,link,host", **{f"s{n}": "storage" for n in range(3)}})
    for site, flock in ("east", "shop"), ("north", "twin"):
        s.site(site, {site[0]: ALL})
        s.run("site", "pair", site, "west")
        s.load(site, flock, images)
    for image in images.values():
        need(lambda: lose_in(s.home / "e/data", image[at + 100 : at + 200]), 0, "the loss")
    if not control:
        s.stop("s0")
    s.run("link", "cap", "east", "west", "16mbit")
    job = s.run("move", "east:shop", "west", "--disks-only")["job"]

    if not until(lambda: s.run("job", "show", job)["state"] == "done", 70, 1):
        status = s.status("west")
        return False, f"damaged: {status['damaged']}; {status['problems'][-1]}"
    return s.export("west:shop") == images, "it is exported"
