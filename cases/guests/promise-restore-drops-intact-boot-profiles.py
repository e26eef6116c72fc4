"""A catalog restore keeps the boot profiles, also if storage nodes joined after the backup."""

import os
import random
import re
import time

from cluster import uris
from nbd import Disk
from storage_site import main


def profiles(s):
    name = f"look-{time.time()}.json"
    s.records("east", name)
    return len(re.findall(r'profile\\?": ?\{\s*\\?"(?:size|top)', (s.home / name).read_text()))


def trial(s, control):
    s.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    s.load("east", "a", {f"vm{n}": os.urandom(1 << 20) for n in range(60)})
    for uri in uris(s.run("launch", "east:a", "--disks-only")).values():
        disk = Disk(uri)
        for block in random.sample(range(256), 100):
            disk.read(block * 4096, 4096)
        disk.close()
    s.run("stop", "east:a")
    s.run("snapshot", "east:a")
    before = profiles(s), s.run("verify", "east:a")["bytes"]
    if not control:
        s.run("site", "backup", "east", "backup.json")
    new = [f"s{n}" for n in range(4, 13)]
    for name in new:
        s.join("east", name, "storage")
    time.sleep(4)
    s.settle("east")
    time.sleep(8)  # The old owners delete what they have handed over.
    if control:
        s.run("site", "backup", "east", "backup.json")
    s.stop("e1")
    s.restore("e1", s.home / "backup.json")  # Steps 2 and 3.
    s.start("e1")
    time.sleep(10)
    print("before step 4:", s.status("east")["problems"])
    for name in new:  # Step 4.
        s.rejoin(name)
    time.sleep(4)
    s.settle("east")
    after = profiles(s), s.run("verify", "east:a")["bytes"]
    return (
        after == before,
        f"(profiles in the catalog, bytes verified) were {before}, and are {after}",
    )


main(trial)
