# Expected to fail: see the known issues in the README.
"""Once a protected flock is deleted at its home, the standby stops reporting a schedule, or lets it be turned off."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("protect", "east:shop", "west", "--every", "2s")
    if not until(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60):
        raise SetUpFailed("no copy reached west")
    if control:
        s.run("protect", "east:shop", "--off")
        time.sleep(3)
    deleted, why = s.attempt("rm", "east:shop", "--yes")
    if not deleted:
        return True, f"rm was refused: {why}"
    if until(lambda: not s.run("show", "west:shop").get("protection"), 20):
        return True, "west reports no schedule"
    tries = [s.attempt("protect", f"{site}:shop", "--off")[1] for site in ("east", "west")]
    protection = s.run("show", "west:shop").get("protection")
    return not protection, f"west still reports {protection}; `protect --off` at each site: {tries}"


main(trial)
