"""A host that is joined again after a catalog restore, as the manual's step 4 says, takes VMs."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.join("east", "h2", "host")
    sites.settle("east")
    sites.run("node", "remove", "east", "h1")
    sites.stop("h1")
    time.sleep(3)
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    if not until(lambda: sites.status("east"), 30):
        raise SetUpFailed("the restored site does not answer")
    # "Join again any node that joined after the backup, and force-remove any that has left since."
    sites.rejoin("h2")
    sites.attempt("node", "remove", "east", "h1", "--force")
    status = sites.settle("east")
    until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 20)
    launched, reply = sites.attempt("launch", "east:shop", "--disks-only", timeout=60)
    hosts = [
        (node["name"], node["state"], node["up"])
        for node in status["nodes"]
        if "host" in node["roles"]
    ]
    return (
        launched,
        f"status is {status['state']} with the hosts {hosts}; launch: {'done' if launched else reply}",
    )


main(trial)
