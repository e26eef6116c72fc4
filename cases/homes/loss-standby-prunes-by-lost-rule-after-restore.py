"""After the home's catalog is restored, the standby keeps the snapshots that the rule shown at the home keeps."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def kept(sites, site):
    return [
        s["name"]
        for s in sites.run("show", f"{site}:shop")["snapshots"]
        if s["name"].startswith("auto-")
    ]


def rule(sites, site):
    return (sites.run("show", f"{site}:shop")["protection"] or {}).get("keep")


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", "100")
    sites.run("site", "backup", "east", "backup.json")
    if not control:
        sites.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", "2")
    time.sleep(4)
    sites.restart_restored("e1", "backup.json")
    if not until(lambda: len(kept(sites, "east")) >= 12, 60):
        raise SetUpFailed("the schedule did not go on")
    east, west = kept(sites, "east"), kept(sites, "west")
    return (
        len(west) >= 8,
        f"east has {len(east)} under {rule(sites, 'east')}; west has {len(west)} under {rule(sites, 'west')}",
    )


main(trial)
