# Takes 2 minutes
"""Once a site has grown from one rack to three and is healthy, flushed writes outlive any one rack.

The first rack also has the guest's host. In the control the guest is launched after the growth.
"""

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need

BLOCK = 4096


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    written = bytearray()

    def add_rack(rack: str) -> list[str]:
        names = [f"{rack}{number}" for number in range(1, 4)]
        for name in names:
            sites.join("east", name, "storage", more=["--rack", rack])
        return names

    def launch() -> Disk:
        return Disk(uris(sites.run("launch", "east:shop", "--disks-only"))["a", "root"])

    def write(disk: Disk) -> None:
        disk.write(len(written), block := os.urandom(BLOCK))
        disk.flush()
        written.extend(block)

    sites.found("east", "e1", "catalog,link")
    sites.seat_catalog_apart("east")
    sites.join("east", "h1", "host", more=["--rack", "a"])
    first = ["h1", *add_rack("a")]
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    disk = None if control else launch()
    for rack in "b", "c":
        if disk:
            write(disk)
        add_rack(rack)
    sites.join("east", "h2", "host", start=False, more=["--rack", "b"])
    time.sleep(3)
    disk = disk or launch()
    sites.start("h2")
    for _ in range(75):
        write(disk)
        time.sleep(1)
    status = sites.settle("east")
    print(status["state"], {it["name"]: it["partitions"] for it in status["nodes"]})
    write(disk)

    sites.stop(*first)
    for name in first:
        sites.run("node", "remove", "east", name, "--force")
    need(lambda: sites.run("verify", "east:shop@one")["ok"], 60, "the snapshot")
    runs, answer = sites.attempt("launch", "east:shop", "--disks-only")
    if not runs:
        return False, f"after the loss of one rack: {answer}"
    is_whole = launch().read(0, len(written)) == written
    return is_whole, f"every flushed write reads back: {is_whole}"


main(trial)
