"""Writes that were flushed before the backup, and whose journal is intact, stay with a restored flock when it is moved."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    until,
)

MIB = 1 << 20


def trial(sites, control):
    sites.found(
        "east",
        "e1",
        "catalog,link,storage,host",
        more=["--capacity", "400MiB" if control else "24MiB"],
    )
    sites.settle("east")
    sites.site("west", {"w1": "catalog,link,storage,host"})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(16 * MIB)})
    disk, image = (
        Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values()),
        os.urandom(12 * MIB),
    )
    disk.write(0, image)
    disk.flush()
    disk.close()
    sites.run("site", "backup", "east", "backup.json")  # It is newer than every write.
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    if not until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 60):
        return (
            True,
            f"the flock waits: {[job['error'] for job in sites.run('job', 'ls', 'east')['jobs']]}",
        )
    print(
        "jobs:",
        [
            (job["kind"], job["state"], job["error"])
            for job in sites.run("job", "ls", "east")["jobs"]
        ],
    )
    print("east:shop is", sites.run("show", "east:shop")["state"])
    done, said = sites.attempt("move", "east:shop", "west", "--disks-only")
    if not done:
        return True, f"the move is refused: {said}"
    sites.run("job", "wait", said["job"])
    kept = Disk(*uris(sites.run("show", "west:shop")).values()).read(0, len(image)) == image
    names = [snapshot["name"] for snapshot in sites.run("show", "east:shop")["snapshots"]]
    saved = [name for name in names if sites.export(f"east:shop@{name}")["a"].startswith(image)]
    return (
        kept,
        f"the move is done; the flushed writes are {'there' if kept else 'GONE'} at west, and in east's snapshots {saved}",
    )


main(trial)
