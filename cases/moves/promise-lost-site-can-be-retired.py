"""After a take-over from a site that is gone for good, `site unpair --force` leaves no job, hold or schedule, and the site is `ok`.

It is refused without `--force`. In the control the site comes back instead."""

import os

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def jobs():
        return [job for job in s.run("job", "ls", "west")["jobs"] if job["runner"]]

    s.found_pair()
    for flock in "shop", "left":
        s.load("east", flock, {"db": os.urandom(1 << 20)})
        s.run("protect", f"east:{flock}", "west", "--every", "15m")
        need(lambda it=flock: s.run("show", f"east:{it}")["protection"]["snapshot"], 60, "a copy")
    s.load("east", "half", {"db": os.urandom(32 << 20)})
    s.run("link", "cap", "east", "west", "20mbit")
    s.run("copy", "east:half", "west", "--detach")
    need(lambda: s.status("west")["stored_bytes"] > 6 << 20, 60, "some of the copy")
    s.stop("e1")
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    need(lambda: sum(job["stalled"] for job in jobs()) >= 2, 60, "the stalls")
    if control:
        s.start("e1")
        s.run("rm", "west:half", "--yes")
    else:
        worked, said = s.attempt("site", "unpair", "west", "east")
        if worked or "--force" not in said:
            return False, f"with no --force: {said}"
        said = s.run("site", "unpair", "west", "east", "--force")
        if said["unprotected"] != ["default/left", "default/shop"] or said["stranded"]:
            return False, f"it said {said}"
    s.run("verify", "west:left")

    def is_clear():
        s.run("gc", "west")
        status = s.status("west")
        return not jobs() and status["state"] == "ok" and status["stored_bytes"] < 4 << 20

    return bool(until(is_clear, 40, 1)), f"{s.status('west')}; {jobs()}"


main(trial)
