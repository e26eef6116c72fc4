"""After a catalog restore with the paired site lost, `promote --force` frees a flock that has no snapshot, such as a clone."""

import os
import time

from partitioned_sites import get, put
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):  # In the control the clone has a snapshot.
    sites.found_pair()
    sites.load("east", "template", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:template@one", "--as", "shop", "--disks-only")
    put(sites, "east:shop", "a year of work")
    sites.run("stop", "east:shop", "--force")
    if control:
        sites.run("snapshot", "east:shop@saved")
    backup = sites.home / "backup.json"
    sites.run("site", "backup", "east", backup)
    sites.stop("e1", "w1")
    sites.restore("e1", backup)
    sites.start("e1")
    need(lambda: sites.status("east"), 60, "the restored site")
    time.sleep(3)
    for job in sites.run("job", "ls", "east")["jobs"]:
        print(
            "cancel",
            job["kind"],
            job["flock"],
            str(sites.attempt("job", "cancel", job["job"]))[:150],
        )
    if until(lambda: sites.run("promote", "east:shop", "--force"), 20, 1):
        sites.run("launch", "east:shop", "--disks-only")
        return get(sites, "east:shop") == "a year of work", "it was promoted and launched"
    return False, f"promote says: {sites.attempt('promote', 'east:shop', '--force')[1]}"


main(trial)
