"""A lock that was set after the backup outlasts the restore, also if the backup has its snapshot as arriving.

West is backed up while a moved flock arrives. East goes down, so west salvages it and locks its snapshot. West is restored,
and is asked to delete the flock. In the control the backup is taken after the salvage, and still before the lock."""

import os

from chained_sites import chain
from passed_on_holes import cap, restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    s.load("east", "shop", {"a": os.urandom(16 << 20)})
    cap(s, "east", "west", "100kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    s.run("site", "backup", "west", "arriving.json")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    s.run("site", "backup", "west", "salvaged.json")
    name = "west:shop@" + s.run("show", "west:shop")["snapshots"][0]["name"]
    s.run("lock", name, "--until", "1h")
    restore(s, "west", "salvaged.json" if control else "arriving.json")
    if deleted := until(lambda: s.run("rm", "west:shop", "--yes"), 25, 1):
        return False, f"{name} is locked for an hour, and `rm` answered {deleted}"
    return True, f"rm was refused: {s.attempt('rm', 'west:shop', '--yes')[1]}"


main(trial)
