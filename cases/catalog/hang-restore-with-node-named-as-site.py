"""After a catalog restore a flock launches, also if one of the site's nodes has the site's own name."""

import os
import time

from sites_by_hand import main
from verdict import (
    until,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    other = "e2" if control else "east"
    sites.site("east", {"e1": ALL, other: "catalog,storage"})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.stop("e1", other)
    sites.restore(other, "backup.json")
    sites.start(other)  # "Start that node, then the others."
    time.sleep(4)
    sites.start("e1")
    sites.settle("east")
    if until(lambda: sites.run("launch", "east:shop", "--disks-only"), 30):
        return True, "the flock launched"
    print(
        [
            (job["kind"], job["state"], job["runner"], job["error"])
            for job in sites.run("job", "ls", "east")["jobs"]
        ]
    )
    print("promote:", sites.attempt("promote", "east:shop", "--force"))
    return (
        False,
        f"the flock cannot be launched: {sites.attempt('launch', 'east:shop', '--disks-only')[1]}",
    )


main(trial)
