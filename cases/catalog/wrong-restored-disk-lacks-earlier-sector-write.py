"""After a catalog restore a flock of one disk is in a state that it had, or is named as damaged, also if it was arriving at the backup."""

import os
import time

from partitioned_sites import ALL, connect, jobs_end, main
from verdict import need

MIB = 1 << 20
FIRST, SECOND = 60 * MIB, 0


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,storage", "h1": "host"})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(64 * MIB)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("link", "cap", "east", "west", "2mbit")
    job = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    disk = connect(sites, "west:shop")
    disk.read(0, 4096)
    sites.cut_link()

    # A fold leaves out a write to part of a block that has not arrived.
    first, second = os.urandom(4096 if control else 512), os.urandom(17 * MIB)
    for offset, data in (FIRST, first), (SECOND, second):
        disk.write(offset, data)
        disk.flush()
    disk.close()
    need(lambda: sites.status("west")["stored_bytes"] > 15 * MIB, 60, "the fold")
    time.sleep(2)
    sites.run("site", "backup", "west", "backup.json")

    sites.heal()
    need(lambda: sites.run("link", "cap", "east", "west", "off"), 60, "the link")
    sites.run("job", "wait", job)
    sites.run("stop", "west:shop")  # The journal goes, as it would after an idle minute.
    sites.stop("w1")
    sites.restore("w1", "backup.json")
    sites.start("w1")
    need(lambda: sites.attempt("show", "west:shop")[0], 90, "the restored site")
    jobs_end(sites, "west", 90)
    if damaged := sites.status("west")["damaged"]:
        return not control, f"status names {damaged}"
    sites.run("snapshot", "west:shop@two")
    image = sites.export("west:shop@two")["a"]
    has_first, has_second = image.startswith(first, FIRST), image.startswith(second[:MIB], SECOND)
    return (
        has_first or not has_second,
        f"status names no damage. The disk has the first flushed write: {has_first}, the second: {has_second}",
    )


main(trial)
