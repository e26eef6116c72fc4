"""A move whose data does not fit at its destination fails, and the flock runs on at its source, also if
the guest has scattered that data over a large disk. With --control the same writes lie side by side."""

import os

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from verdict import until

ALL = "catalog,link,storage,host"
WRITES, WRITE_BYTES, DISK_BYTES, CAPACITY_MIB = 2048, 56 << 10, 16 << 30, 64


def takes_write(sites: Sites, flock: str) -> bool:
    disk = Disk(*uris(sites.run("show", flock)).values(), timeout=20)
    try:
        disk.write(0, os.urandom(1 << 20))
    except (NbdError, TimeoutError):
        return False
    finally:
        disk.close()
    return sites.attempt("snapshot", flock, timeout=20)[0]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", f"{CAPACITY_MIB}MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("west", "other", {"a": os.urandom(1 << 20)})
    sites.run("launch", "west:other", "--disks-only")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("disk", "resize", "east:shop", "a", "root", DISK_BYTES)
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    for number in range(WRITES):
        stride = WRITE_BYTES if control else DISK_BYTES // WRITES
        disk.write(number * stride, os.urandom(WRITE_BYTES))
    disk.flush()
    disk.close()
    sites.run("snapshot", "east:shop@written")

    would_fit, _ = sites.attempt("move", "east:shop", "west", "--dry-run")
    _, reply = sites.attempt("move", "east:shop", "west")
    if sites.run("show", "east:shop")["state"] == "running":
        return not would_fit, f"the dry run passed: {would_fit}; the move: {reply}"

    def stall() -> str | None:
        return next(
            (it["error"] for it in sites.run("job", "ls", "east")["jobs"] if it["stalled"]), None
        )

    return False, (
        f"{WRITES * WRITE_BYTES >> 20} MiB were handed over to a site of {CAPACITY_MIB} MiB; the dry "
        f"run passed: {would_fit}; the job: {until(stall, 40)}; another flock there can save a "
        f"write: {takes_write(sites, 'west:other')}"
    )


main(trial)
