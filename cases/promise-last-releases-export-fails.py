# Expected to fail: see the known issues in the README.
"""The command line of 0.5.0 exports a written disk from a later site."""

import os

from cluster import old_release, uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    old = old_release("5c4d54e")
    sites.site("east", {"e1": ALL})
    image = bytearray(os.urandom(64 << 20))
    sites.load("east", "shop", {"a": bytes(image)})
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    for offset in () if control else range(0, 64 << 20, 3 << 20):
        image[offset : offset + 4096] = block = os.urandom(4096)
        disk.write(offset, block)
    disk.flush()
    disk.close()
    sites.run("snapshot", "east:shop@two")
    if sites.export("east:shop@two") != {"a": image}:
        raise SetUpFailed("this release's own export is wrong")
    try:
        return sites.export("east:shop@two", program=old) == {
            "a": image
        }, "0.5.0 exported the snapshot"
    except RuntimeError as error:
        return False, f"0.5.0 cannot export a sound snapshot: {error}"


main(trial)
