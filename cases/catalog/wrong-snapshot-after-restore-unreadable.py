"""After a catalog restore, a snapshot that is acknowledged reads back, or else it is refused or `status` has named the damage."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

MIB = 1 << 20


def use(sites, image):
    """Launches the flock, writes and stops it."""
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    image[: 8 * MIB] = os.urandom(8 * MIB)
    disk.write(0, bytes(image[: 8 * MIB]))
    disk.flush()
    disk.close()
    sites.run("stop", "east:shop")
    return bytes(image)


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage,host", "e2": "storage", "e3": "storage"})
    image = bytearray(os.urandom(16 * MIB))
    states = [bytes(image)]
    sites.load("east", "shop", {"a": states[0]})
    states.append(use(sites, image))
    sites.run("site", "backup", "east", "backup.json")
    use(sites, image)
    for _ in range(0 if control else 2):
        sites.run("gc", "east")  # As happens by itself every 15 minutes.

    # Steps 1 to 5 of the manual. No snapshot was deleted, and all of them verify.
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    if not until(lambda: sites.run("verify", "east:shop@one")["ok"], 40):
        raise SetUpFailed("the snapshot is not intact")
    until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 30)
    if until(lambda: sites.status("east")["damaged"], 2 if control else 20):
        return True, "status names the damage"
    healthy = sites.status("east")["healthy"]
    done, said = sites.attempt("snapshot", "east:shop@two")
    if not done:
        return True, f"refused: {said}"
    done, said = sites.attempt("verify", "east:shop@two")
    if done and sites.export("east:shop@two")["a"] in states:
        return True, "the new snapshot reads back"
    return False, f"healthy {healthy}; the snapshot was acknowledged, but: {said}"


main(trial)
