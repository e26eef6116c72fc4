"""A template that was never removed can be launched after a restore.

Under 0.10.0 the admin's guest overwrote a block, and its snapshot was published and deleted. After the upgrade the admin
makes a backup, a project launches the template, and the site collects. Then the backup is restored. The control
publishes on this release."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import need

BLOCK, PLACE = 4096, (5 << 20) + 3 * 4096


def before(s: Sites) -> Facts:
    s.site("east", {"e1": "catalog,link,storage,host"})
    image = bytearray(os.urandom(12 << 20))
    s.load("east", "golden", {"db": bytes(image)})
    disk = Disk(uris(s.run("launch", "east:golden", "--disks-only"))["db", "root"])
    disk.write(PLACE, bytes(BLOCK))
    disk.flush()
    disk.close()
    image[PLACE : PLACE + BLOCK] = bytes(BLOCK)
    s.run("stop", "east:golden")
    s.run("snapshot", "east:golden@clean")
    s.run("template", "publish", "east:golden@clean", "debian")
    s.run("rm", "east:golden", "--yes")
    s.stop("e1")
    return {"image": image}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    s.start("e1")
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")
    s.run("launch", "east:first", "--template", "debian", "--disks-only")
    s.run("stop", "east:first")
    for _ in range(3):
        s.run("gc", "east")
    s.stop("e1")
    s.restore("e1", s.home / "backup.json")
    s.start("e1")
    need(lambda: s.run("template", "ls", "east")["templates"], 60, "the restored catalog")
    need(lambda: s.status("east")["state"] != "degraded", 120, "the site to check its data", 1)
    works, said = s.attempt("launch", "east:second", "--template", "debian", "--disks-only")
    if not works:
        status = s.status("east")
        return False, f"{said} `status` is {status['state']}. `gc`: {s.attempt('gc', 'east')[1]}"
    s.run("stop", "east:second")
    s.run("snapshot", "east:second@one")
    is_same = s.export("east:second@one") == {"db": facts["image"]}
    return is_same, f"the template's disk is {'right' if is_same else 'wrong'}"


main(before, after)
