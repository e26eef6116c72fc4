"""A flushed write to part of a block that only a given-up node has is kept, also between a catalog restore and the first `gc`.

Needs cc. In the control the catalog is not restored."""

import os
import time

from bad_sectors import places_of
from cluster import uris
from given_up import give_up
from nbd import Disk
from sites_by_hand import main
from verdict import need, until

AT, STORES = 1 << 20, ["s1", "s2", "s3", "s4"]


def trial(s, control):
    def launch():
        return Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), timeout=60)

    s.site("east", {"head": "catalog,link,host", **dict.fromkeys(STORES, "storage")})
    if not control:
        s.run("site", "backup", "east", "backup.json")
        s.restart_restored("head", "backup.json")
    image, sector = os.urandom(4 << 20), os.urandom(512)
    s.load("east", "f", {"vm": image})
    need(lambda: s.run("verify", "east:f@one")["copies_min"] == 3, 30, "three copies")
    needle = image[AT + 100 : AT + 200]
    *others, keeper = (name for name in STORES if places_of(s, [name], needle))
    s.stop(keeper)
    for pack, at in places_of(s, others, needle):
        with open(pack, "r+b") as file:
            file.seek(at), file.write(bytes(100))
    give_up(s, keeper, "s1")
    disk = need(launch, 60, "the launch")
    disk.write(AT, sector)
    disk.flush()
    disk.close()
    stopping = s.attempt("stop", "east:f", "--force", timeout=30)[1]
    print(stopping, s.status("east")["problems"], flush=True)
    restoring = s.attempt("restore", "east:f@one", timeout=30)[1]
    print(restoring, flush=True)
    s.start(keeper)
    until(lambda: s.status("east")["healthy"], 60, 1)
    time.sleep(5)
    names = [it["name"] for it in s.run("show", "east:f")["snapshots"]]
    has = [it for it in names if s.export(f"east:f@{it}")["vm"][AT : AT + 512] == sector]
    has += ["the present state"] * (launch().read(AT, 512) == sector)
    return bool(has), f"with {keeper} back, of {names} and the present state, the write is in {has}"


main(trial)
