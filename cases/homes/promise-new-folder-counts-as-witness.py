"""A flock that moved away does not launch at a rebuilt site on the word of one node of three, which was down since before the pairing.

In the control the node that saw the pairing reports instead."""

import os
import re
import shutil

from partitioned_sites import ALL, jobs_end, put
from sites_by_hand import main
from verdict import until


def trial(sites, control):
    sites.site("east", {"e1": ALL, "e2": "host", "e3": "host"})
    sites.site("west", {"w1": ALL})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.stop("e2")
    sites.run("site", "pair", "east", "west")
    sites.run("move", "east:shop", "west", "--disks-only")
    jobs_end(sites, "east")
    sites.stop("e1", "e3")
    shutil.rmtree(sites.home / "e1/node")
    shutil.rmtree(sites.home / "e1/data/catalog")
    sites.run("site", "init", "east", "--force", "--backup", "backup.json", *sites.options("e1"))
    sites.start("e1"), sites.start("e3" if control else "e2")
    sites.admit_as_logged("e3" if control else "e2", "e1")
    if not until(lambda: sites.run("launch", "east:shop", "--disks-only"), 20, 1):
        _, said = sites.attempt("launch", "east:shop", "--disks-only")
        return bool(re.search("may have moved away since|lives at site west", str(said))), str(said)
    put(sites, "east:shop", "east"), put(sites, "west:shop", "west")
    return False, "both sites confirm flushes"


main(trial)
