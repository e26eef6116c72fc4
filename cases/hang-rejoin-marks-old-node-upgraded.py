# Expected to fail: see the known issues in the README.
"""A host that still runs 0.5.0 holds moves back, also after the new `node join` was repeated on it, so no moved flock is unreadable."""

import os

from cluster import old_release, uris
from nbd import Disk, NbdError
from sites_by_hand import main
from verdict import (
    until,
)

MIB = 1 << 20


def read(sites, site):
    disk = Disk(*uris(sites.run("show", f"{site}:shop")).values(), timeout=30)
    try:
        return disk.read(0, 16 * MIB)
    finally:
        disk.close()


def trial(sites, control):
    new, old = sites.program, old_release("5c4d54e")
    sites.program = old
    sites.site("east", {"e1": "catalog,link,storage,host"})
    sites.site("west", {"w1": "catalog,link,storage", "w2": "host"})
    sites.run("site", "pair", "east", "west")
    # The new package is installed everywhere. All but the host w2 have been restarted so far.
    sites.program = new
    for name in ("e1", "w1"):
        sites.stop(name)
        sites.start(name)
    sites.settle("east"), sites.settle("west")
    if not control:
        print(
            "node join, with the same options:", sites.rejoin("w2")
        )  # "A playbook may run them every time."

    image = bytearray(os.urandom(16 * MIB))
    sites.load("east", "shop", {"a": bytes(image)})
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    for offset in (4096, 5 * MIB, 9 * MIB):
        image[offset : offset + 4096] = block = os.urandom(4096)
        disk.write(offset, block)
    disk.flush()
    disk.close()
    job = sites.run("move", "east:shop", "west", "--disks-only", "--detach")["job"]
    until(lambda: sites.run("job", "show", job)["ended"], 15)
    shown = sites.run("job", "show", job)
    print("the move:", shown["state"], shown["error"])
    site = "east" if sites.run("show", "east:shop")["state"] == "running" else "west"
    try:
        return read(sites, site) == image, f"the flock runs at {site} and reads back"
    except (NbdError, OSError, AttributeError, TypeError) as error:
        print(*sites.log("w2").splitlines()[-2:], sep="\n")
        return (
            False,
            f"the move is {shown['state']}, but the host of 0.5.0 cannot serve the disk: {error!r}",
        )


main(trial)
