"""A small rack keeps a copy of everything while it has room, and gives way to a heavy rack before it is full."""

import os

from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control the site stays nearly empty.
    def partitions():
        return next(n["partitions"] for n in s.status("east")["nodes"] if n["name"] == "small")

    s.found("east", "c", "catalog,link")
    for name in ("s1", "s2", "s3", "s4", "s5", "small"):
        rack = "small" if name == "small" else "big"
        s.join("east", name, "storage", more=["--rack", rack, "--capacity", "32MiB"])
    s.settle("east")
    if not until(lambda: partitions() == 4096, 60):
        return False, f"in an empty site the small rack has {partitions()} partitions"
    for flock in "a" if control else "abcdefgh":
        s.load("east", flock, {"vm": os.urandom(3 << 20)})
    if not until(lambda: partitions() == (4096 if control else 2048), 120, 1):
        return False, f"in the end the small rack has {partitions()} partitions"
    return s.settle("east")["state"] == "ok", f"the small rack has {partitions()} partitions"


main(trial)
