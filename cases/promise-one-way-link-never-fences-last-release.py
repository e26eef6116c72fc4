"""An old home on 0.6.0 that keeps talking to the promoted site about a copy is fenced, though that site cannot call it back.

In the control the promoted site runs 0.6.0 too. Needs root."""

import os

from cluster import binary, old_release
from partitioned_sites import ALL, main, put
from verdict import need, until


def trial(s, control):
    def view():
        return s.run("show", "east:shop")

    def is_stalled():
        return any(job["state"] == "stalled" for job in s.run("job", "ls", "west")["jobs"])

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "3s")
    need(lambda: view()["protection"]["snapshot"], 60, "the first copy")
    s.drop([f"meta skgid {s.group('w1')} ip daddr {s.ip('e1')}"])
    put(s, "east:shop", "new")
    need(is_stalled, 60, "a stalled copy")
    s.stop("w1")
    s.start("w1", None if control else binary())
    need(lambda: s.status("west"), 60, "the restart")
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    if until(lambda: view()["home"] == "west", 45, 0.5):
        return True, "east is fenced"
    put(s, "east:shop", "east")
    put(s, "west:shop", "west")
    return False, "both sites take writes"


main(trial, old_release("06ac382"))
