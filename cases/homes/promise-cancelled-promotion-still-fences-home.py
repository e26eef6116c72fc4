"""Once a promotion is cancelled before the old home has heard of it, that home goes on running the flock."""

import os

from partitioned_sites import ALL, put
from sites_by_hand import main
from verdict import SetUpFailed, need, until


def trial(s, control):  # In the control west's copy is deleted without having been promoted.
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "3s")
    need(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    s.stop("e1")
    if not control:
        s.run("promote", "west:shop", "--force")
    s.run("rm", "west:shop", "--yes")
    for job in s.run("job", "ls", "west")["jobs"]:
        if job["kind"] == "promote":
            is_cancelled, reply = s.attempt("job", "cancel", job["job"])
            if not is_cancelled:
                return True, f"the cancel was refused, so it promised nothing: {reply}"
    # No letter of the cancelled job outlives this.
    s.stop("w1")
    s.start("w1")
    s.start("e1")

    def state():
        view = s.run("show", "east:shop")
        return view["state"], view["home"]

    def has_talked():
        return state()[1] != "east" or s.run("show", "west:shop")["snapshots"]

    if not until(has_talked, 90):
        raise SetUpFailed("the schedule did not go on")
    if until(lambda: state()[1] != "east", 5):
        at_west = s.attempt("launch", "west:shop", "--disks-only")[1]
        return False, f"the job is cancelled, yet east is {state()}, and west says: {at_west}"
    put(s, "east:shop", "still here")
    return True, f"east is {state()}"


main(trial)
