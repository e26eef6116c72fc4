"""A move that a restored backup finds under way ends, also if its flock has arrived since and moved back."""

import os
import signal

from partitioned_sites import put
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):  # In the control the flock stays at west.
    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(4 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.signal("w1", signal.SIGSTOP)
    move = ("move", "--disks-only", "--force")
    job = sites.run(*move, "east:shop", "west", "--detach")["job"]
    need(lambda: sites.run("job", "show", job)["logical_bytes"], 60, "the first round")
    sites.run("site", "backup", "east", "backup.json")
    put(sites, "east:shop", "a write for the move's second round")
    sites.signal("w1", signal.SIGCONT)
    sites.run("job", "wait", job)
    if not control:
        sites.run(*move, "west:shop", "east")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")

    def open_jobs():
        return [job for job in sites.run("job", "ls", "east")["jobs"] if not job["ended"]]

    if not until(lambda: not open_jobs(), 60):
        return False, f"still open: {[(job['kind'], job['step']) for job in open_jobs()]}"
    is_launched, reply = sites.attempt("launch", "east:shop", "--disks-only")
    return is_launched != control, f"every job ended; east launches it: {is_launched or reply}"


main(trial)
