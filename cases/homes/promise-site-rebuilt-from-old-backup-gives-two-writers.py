"""A flock that has moved away does not launch at a one-node site that is rebuilt from a backup older than the pairing.

Nor can it be promoted, since its home would never hear of that. One that stayed can be, once the two are paired.
In the control the node keeps its own folder."""

import os
import shutil

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    for flock in ("shop", "stayer"):
        sites.load("east", flock, {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.run("site", "pair", "east", "west")
    job = sites.run("move", "east:shop", "west", "--disks-only", "--detach")["job"]
    sites.run("job", "wait", job)
    sites.stop("e1")
    if control:
        sites.restore("e1", "backup.json")
    else:
        shutil.rmtree(sites.home / "e1/node")
        shutil.rmtree(sites.home / "e1/data/catalog")
        sites.run(
            "site", "init", "east", "--force", "--backup", "backup.json", *sites.options("e1")
        )
    sites.start("e1")
    need(lambda: sites.status("east"), 60, "the restored catalog")
    if until(lambda: sites.run("launch", "east:shop", "--disks-only"), 15):
        return False, "east launches it, and it lives at west too"
    is_promoted, said = sites.attempt("promote", "east:shop", "--force")
    if is_promoted or "`site pair east west`" not in str(said):
        return False, f"the promotion said: {said}"
    sites.run("site", "pair", "east", "west")
    if control:  # The node knows its pairings, so the flock is confirmed with no command.
        need(lambda: sites.run("launch", "east:stayer", "--disks-only"), 60, "the confirmation")
    else:
        sites.run("promote", "east:stayer", "--force")
        sites.run("launch", "east:stayer", "--disks-only")
    is_launched, reply = sites.attempt("launch", "east:shop", "--disks-only")
    return not is_launched, f"the launch of the flock that left said: {reply}"


main(trial)
