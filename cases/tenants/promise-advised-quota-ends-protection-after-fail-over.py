"""With the snapshot quota that projects.md advises, copies go the other way once a promoted site's old home is back."""

import os
import time

from partitioned_sites import main, put
from verdict import need, until

KEEP = 3


def trial(sites, control):  # The control has room for one snapshot more than is advised.
    def protection(site):
        return sites.run("show", f"{site}:shop")["protection"]

    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("rm", "east:shop@one", "--yes")
    sites.run("launch", "east:shop", "--disks-only")
    for site in ("east", "west"):
        sites.run("project", "set", site, "default", "--snapshots", KEEP + 2 + control)
    sites.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", KEEP)
    need(lambda: protection("east")["snapshot"], 60, "the first copy")
    sites.cut_link()
    sites.run("promote", "west:shop", "--force")
    put(sites, "east:shop", "late")
    time.sleep(16)
    sites.heal()
    need(lambda: sites.run("show", "east:shop")["state"] == "copy", 60, "the fence")
    time.sleep(20)
    is_kept_warm = until(lambda: (protection("west")["age_s"] or 99) < 10, 20, 1)
    return bool(is_kept_warm), f"west's protection: {protection('west')}"


main(trial)
