"""A template that 0.10.0 has published gives out only the bytes that its disks show, as a new one does.

Under that release the admin's guest zeroed a key, and its snapshot was published and deleted. After the upgrade acme
launches the template twice, with collections between, and exports each flock through the API. It must get the disk, and
no reply may have the key. The control publishes on this release."""

import os

from api_calls import Api
from cluster import uris
from granted_chunks import all_that_is_granted
from nbd import Disk
from sites_by_hand import Sites
from stored_sites import Facts, main

BLOCK, PLACE, KEY = 4096, (5 << 20) + 3 * 4096, b"-----BEGIN OPENSSH PRIVATE KEY-----"


def before(s: Sites) -> Facts:
    s.site("east", {"e1": "catalog,link,storage,host"})
    image = bytearray(os.urandom(12 << 20))
    image[PLACE : PLACE + len(KEY)] = KEY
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
    (s.home / "config.toml").symlink_to(s.config)
    acme, leaks = Api(s.home, "east").credential("ops", "operator", "acme"), []
    for flock in "first", "second":
        launch = {"template": "debian", "disks_only": True}
        acme.ok("POST", f"/v1/flocks/{flock}/launch-template", launch)
        acme.ok("POST", f"/v1/flocks/{flock}/stop", {})
        s.run("snapshot", f"east:{flock}@one", "--project", "acme")
        s.run("export", f"east:{flock}@one", s.home / flock, "--project", "acme")
        if (s.home / flock / "db/root.raw").read_bytes() != facts["image"]:
            return False, f"the {flock} flock's disk is not the template's"
        leaks += [flock] * (KEY in all_that_is_granted(acme, flock))
        s.run("rm", f"east:{flock}", "--yes", "--project", "acme")
        for _ in range(3):
            s.run("gc", "east")
    return not leaks, f"acme has read the erased key from these flocks: {leaks}"


main(before, after)
