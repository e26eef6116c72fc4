"""A site that is rebuilt with a right clock serves, though its last restore had a clock an hour ahead.

The rebuild may be refused until the storage nodes run. In the control that clock was right too."""

import os
import shutil
import time
from unittest.mock import patch

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import Clock
from verdict import until


def trial(sites, control):
    sites.site("east", {"e1": ALL, "s1": "storage", "s2": "storage"})
    sites.run("site", "backup", "east", "backup.json")
    sites.stop("e1")
    clock = Clock(sites.home)
    clock.set(0 if control else 3600)
    with patch.dict(os.environ, clock.env):
        sites.restore("e1", "backup.json")
    sites.start("e1")
    sites.settle("east")
    sites.stop(*sites.nodes)
    shutil.rmtree(sites.home / "e1/node")
    shutil.rmtree(sites.home / "e1/data/catalog")
    rebuild = ("site", "init", "east", "--force", "--backup", "backup.json", *sites.options("e1"))
    if sites.attempt(*rebuild)[0]:
        sites.start("e1")
        until(lambda: sites.status("east"), 30)
        sites.start("s1"), sites.start("s2")
        sites.admit_as_logged("s1", "e1")
    else:
        sites.start("s1"), sites.start("s2")
        if not until(lambda: sites.admitted(*rebuild), 30):
            return False, f"with the storage nodes up: {sites.attempt(*rebuild)[1]}"
        sites.start("e1")
    time.sleep(15)
    if until(lambda: sites.status("east")["healthy"], 40, 1):
        return True, "the site is healthy"
    is_up, said = sites.attempt("status", "east")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    sites.settle("east")
    return False, f"it took another restore; status said: {said['problems'] if is_up else said}"


main(trial)
