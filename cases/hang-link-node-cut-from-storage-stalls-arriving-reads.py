# Expected to fail
"""An arriving disk's reads go on through other link nodes when one reaches its catalog but no storage node."""

import os
import time

from cluster import uris
from nbd import Disk
from partitioned_sites import main

MIB = 1 << 20


def trial(s, control):  # In the control that link node is cut from the catalog as well.
    for site in "east", "west":
        roles = {"c": "catalog,link,host", "l": "link", "s": "storage"}
        s.site(site, {site[0] + name: role for name, role in roles.items()})
    s.run("site", "pair", "east", "west")
    image = os.urandom(48 * MIB)
    s.load("east", "f", {"a": image})
    s.run("link", "cap", "east", "west", "1mbit")
    (uri,) = uris(s.run("move", "east:f", "west", "--disks-only")).values()
    disk = Disk(uri, timeout=60)
    disk.read(0, 4096)

    s.cut(["wl"], ["ws"] + ["wc"] * control)
    time.sleep(10)

    def health():
        return "; status: " + ", ".join(s.status(site)["state"] for site in ("east", "west"))

    stalls, worst = [], 0.0
    for count, offset in enumerate(range(47 * MIB, 7 * MIB, -MIB), 1):
        began = time.monotonic()
        try:
            if disk.read(offset, 4096) != image[offset : offset + 4096]:
                return False, "WRONG BYTES"
        except TimeoutError:
            return False, f"read {count} had no answer in 60 s{health()}"
        took = time.monotonic() - began
        worst = max(worst, took)
        stalls += [f"{took:.0f} s"] * (took > 15)
        if len(stalls) == 2:
            return False, f"of {count} reads, two took {' and '.join(stalls)}{health()}"
    return True, f"the slowest read took {worst:.2f} s"


main(trial)
