# Expected to fail: see the known issues in the README.
"""A schedule refuses to copy a damaged snapshot, as `copy` does, so its copies go on once the flock is whole again."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.site("east", {"e1": ALL, "e2": "storage", "e3": "storage"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    image = os.urandom(1 << 20)
    sites.load("east", "shop", {"a": image})
    sites.settle("east")
    for pack in sites.home.glob("e?/data/store/packs/*"):  # Every copy of one chunk rots.
        if (at := pack.read_bytes().find(image[500000:500064])) >= 0:
            with open(pack, "r+b") as file:
                file.seek(at)
                file.write(bytes(64))
    sites.attempt("verify", "east:shop@one")
    if not until(lambda: "default/shop" in sites.status("east")["damaged"], 20):
        raise SetUpFailed("the damage was not noticed")
    print("copy:", sites.attempt("copy", "east:shop", "west", timeout=10))
    protect = ["protect", "east:shop", "west", "--every", "2s", "--keep-last", "2"]
    if not control:
        sites.run(*protect)
        time.sleep(3)
    # The operator gives the flock good data, and deletes all that is damaged, as `status` advises.
    sites.load("east", "shop", {"a": os.urandom(1 << 20)}, "two", "--update")
    for snapshot in sites.run("show", "east:shop")["snapshots"]:
        if snapshot["name"] != "two":
            sites.attempt("rm", f"east:shop@{snapshot['name']}", "--yes")
    if not until(lambda: not sites.status("east")["damaged"], 30):
        raise SetUpFailed("something is still damaged")
    sites.run(*protect)
    copied = until(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 40)
    protection = sites.run("show", "east:shop")["protection"]
    return (
        bool(copied),
        f"nothing is damaged any more; the standby's copy: {protection['snapshot']}, error: {protection['error']}",
    )


main(trial)
