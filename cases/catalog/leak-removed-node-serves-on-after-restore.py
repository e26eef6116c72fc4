"""A node that is removed exits with status 3 and is refused, also if it got a new key between a backup and its restore."""

import os
import time

from removed_node import judge_running_e2
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link"})
    images = {"a": os.urandom(1 << 20)}
    sites.load("east", "shop", images)
    if not control:
        sites.run("site", "backup", "east", "backup.json")
    # Remove and join again, which is the manual's way to change a node's disks or drop a role.
    sites.run("node", "remove", "east", "e2")
    if until(lambda: sites.exit_status("e2"), 30) != 3:
        raise SetUpFailed("e2 did not exit the first time")
    sites.rejoin("e2")
    sites.start("e2")
    sites.settle("east")
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.restart_restored("e1", "backup.json")
    print(
        "step 4, node join ->",
        sites.attempt("node", "join", "--token", sites.token("east"), *sites.options("e2"))[1],
    )

    sites.run("node", "remove", "east", "e2", "--force")
    if until(lambda: sites.exit_status("e2") is not None, 30):
        return True, f"e2 exited with status {sites.exit_status('e2')}"
    sites.stop("e2")
    sites.start("e2")
    time.sleep(5)
    return judge_running_e2(sites)


main(trial)
