"""Writes that are flushed after a catalog restore are saved, also if the disk had been grown since the backup."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

MIB = 1 << 20


def write(reply, offset, data):
    disk = Disk(*uris(reply).values(), timeout=30)
    disk.write(offset, data)
    disk.flush()
    disk.close()


def trial(sites, control):
    sites.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    sites.load("east", "shop", {"a": os.urandom(16 * MIB)})
    write(sites.run("launch", "east:shop", "--disks-only"), 0, os.urandom(4096))
    sites.run("site", "backup", "east", "backup.json")
    if not control:
        sites.run("disk", "resize", "east:shop", "a", "root", "64MiB")
    write(sites.run("show", "east:shop"), (8 if control else 40) * MIB, os.urandom(4096))
    sites.restart_restored("e1", "backup.json")
    if not until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 40):
        raise SetUpFailed("the confirm job did not end")

    done, reply = sites.attempt("launch", "east:shop", "--disks-only")
    if not done:
        return True, f"the launch is refused: {reply}"
    fresh = os.urandom(MIB)
    write(reply, 4 * MIB, fresh)  # Well after the restore, on a healthy site.
    print("healthy:", sites.status("east")["healthy"])
    done, said = sites.attempt("snapshot", "east:shop@two")
    print("snapshot ->", said)
    name = "two"
    if not done:
        print("stop --force ->", sites.attempt("stop", "east:shop", "--force")[1])
        name = sites.run("restore", "east:shop@one")["saved_as"]
    kept = sites.export(f"east:shop@{name}")["a"][4 * MIB : 5 * MIB] == fresh
    return (
        kept,
        f"the write that was flushed after the restore is {'in' if kept else 'NOT in'} {name}",
    )


main(trial)
