# Expected to fail: see the known issues in the README.
"""With no @SNAPSHOT, a clone of a restored flock has its present state, or is refused, and is never an older snapshot."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    until,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    disk, image = (
        Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values()),
        os.urandom(4 << 20),
    )
    disk.write(0, image)
    disk.flush()
    disk.close()
    sites.run("stop", "east:shop")
    sites.run("site", "backup", "east", "backup.json")  # It is newer than every write.
    if not control:
        sites.stop("w1")  # West cannot be asked for now.
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    sites.settle("east")
    until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 5)

    done, said = sites.attempt("launch", "east:shop", "--as", "clone", "--disks-only")
    if not done:
        return True, f"refused: {said}"
    cloned = Disk(*uris(said).values()).read(0, len(image)) == image
    exported = until(lambda: [sites.export("east:shop")["a"] == image], 0) != [False]
    return (
        cloned and exported,
        f"the present state is in the clone: {cloned}; in the export: {exported}",
    )


main(trial)
