"""When a site's nodes are so full that it refuses imports, cycles start after 90 s, also if its first node has a larger disk."""

import os

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.found("east", "e1", "catalog,link")
    for name in ("s1", "s2", "s3"):
        is_large = name == ("s3" if control else "s1")
        sites.join("east", name, "storage", more=["--capacity", "96MiB" if is_large else "32MiB"])
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(26 << 20)})
    try:
        sites.load("east", "more", {"a": os.urandom(8 << 20)})
        raise SetUpFailed("the site is not full")
    except RuntimeError as error:
        print("import:", error)
    status = sites.status("east")
    print(
        f"free_bytes is {status['free_bytes'] / status['capacity_bytes']:.0%} of capacity_bytes; the alert needs under 15%"
    )
    if until(lambda: sites.status("east")["collection"]["last"], 200, 2):
        return True, "a cycle started by itself"
    return False, "the site refuses imports, and no cycle has started in 200 s"


main(trial)
