"""A snapshot has its boot profile again once a given-up node returns with the only good copy.

Needs cc. In the control the node is down only for a moment."""

import os

from cluster import uris
from given_up import give_up
from nbd import Disk
from sites_by_hand import main
from verdict import need, until

STORES = [f"s{n}" for n in range(1, 5)]


def trial(s, control):
    def chunks(flock):
        verified = s.run("verify", flock)
        return verified["copies_min"] >= 3 and verified["chunks"]

    def pack_ends():
        return {it: it.stat().st_size for it in s.home.glob("s?/data/store/packs/*")}

    s.site("east", {"e": "catalog,link,host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    bare, ends = need(lambda: chunks("east:shop"), 30, "three copies"), pack_ends()
    disk = Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values())
    for at in range(0, 4 << 20, 1 << 16):
        disk.read(at, 4096)
    disk.close()
    s.run("stop", "east:shop"), s.run("snapshot", "east:shop@booted")
    whole = need(lambda: chunks("east:shop@booted"), 30, "three copies of the profile")
    # It wrote nothing, so the profile is all that the packs have gained.
    grown = {it.parents[3].name: it for it, end in pack_ends().items() if end > ends[it] + 120}
    keeper = max(grown)
    s.stop(keeper), grown.pop(keeper)
    for pack in grown.values():
        with open(pack, "r+b") as file:
            file.seek(ends[pack] + 100), file.write(bytes(16))
    if not control:
        give_up(s, keeper, "s1")
        until(lambda: chunks("east:shop@booted") == bare, 20, 1)
    s.start(keeper)
    s.settle("east")
    left = need(lambda: chunks("east:shop@booted"), 60, "repair")
    return left == whole > bare, f"{bare} chunks, {whole} with the profile, and {left} in the end"


main(trial)
