"""A snapshot whose boot profile has its only good copy on a node that is down."""

import os

from cluster import uris
from nbd import Disk
from verdict import need

STORES = [f"s{n}" for n in range(1, 5)]


def chunks(s, flock):
    """How many it has, once each has three copies."""
    verified = s.run("verify", flock)
    return verified["copies_min"] >= 3 and verified["chunks"]


def strand_profile(s):
    """Makes east:shop@booted. Returns the node, and the count of chunks without the profile and with it."""

    def pack_ends():
        return {it: it.stat().st_size for it in s.home.glob("s?/data/store/packs/*")}

    s.site("east", {"e": "catalog,link,host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    bare, ends = need(lambda: chunks(s, "east:shop"), 30, "three copies"), pack_ends()
    disk = Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values())
    for at in range(0, 4 << 20, 1 << 16):
        disk.read(at, 4096)
    disk.close()
    s.run("stop", "east:shop"), s.run("snapshot", "east:shop@booted")
    whole = need(lambda: chunks(s, "east:shop@booted"), 30, "three copies of the profile")
    # It wrote nothing, so the profile is all that the packs have gained.
    grown = {it.parents[3].name: it for it, end in pack_ends().items() if end > ends[it] + 120}
    keeper = max(grown)
    s.stop(keeper), grown.pop(keeper)
    for pack in grown.values():
        with open(pack, "r+b") as file:
            file.seek(ends[pack] + 100), file.write(bytes(16))
    return keeper, bare, whole
