"""A node that was removed stays refused after the catalog is restored from a backup older than the node."""

import os

from removed_node import judge_running_e2
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    if not control:
        sites.run("site", "backup", "east", "backup.json")
    sites.join("east", "e2", "link")
    sites.settle("east")
    sites.run("node", "remove", "east", "e2")
    if until(lambda: sites.exit_status("e2"), 30) != 3:
        raise SetUpFailed("e2 did not exit when it was removed")
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.restart_restored("e1", "backup.json")
    print(
        "step 4, node remove --force ->",
        sites.attempt("node", "remove", "east", "e2", "--force")[1],
    )
    sites.start("e2")  # The retired machine boots.
    if until(lambda: sites.exit_status("e2") is not None, 20):
        print(sites.log("e2")[-600:])
        return True, f"e2 exited with status {sites.exit_status('e2')}"
    print("nodes:", [node["name"] for node in sites.run("node", "ls", "east")["nodes"]])
    return judge_running_e2(sites)


main(trial)
