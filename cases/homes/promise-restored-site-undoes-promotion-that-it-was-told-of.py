"""A promotion that a restored home has been told of stands, also if a third site is slow to answer that home.

In the control the third site is not paused, and the promotion comes before the home's other nodes start."""

import signal
import time

from partitioned_sites import get, put
from sites_by_hand import main
from three_sites import copy_and_back_up
from verdict import need, until


def trial(sites, control):
    def state(site):
        return sites.run("show", f"{site}:shop")["state"]

    def has_east_answered():
        (job,) = (it for it in sites.run("job", "ls", "west")["jobs"] if it["kind"] == "promote")
        return job["ended"] or "site pair west north" in str(job["error"])

    copy_and_back_up(sites, partner_of_north="east")
    sites.stop("e1", "e2")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    need(lambda: state("east"), 60, "the restored catalog")
    if not control:
        sites.signal("n1", signal.SIGSTOP)
        sites.start("e2")
        time.sleep(1)  # East has west's answer, and waits up to 3 s for north's.
    sites.run("promote", "west:shop", "--force")
    need(has_east_answered, 40, "east to be told")
    sites.run("launch", "west:shop", "--disks-only")
    put(sites, "west:shop", "at west")
    sites.start("e2") if control else sites.signal("n1", signal.SIGCONT)
    if not until(lambda: state("west") == "copy", 25, 1):
        return True, f"west has it as {state('west')}, and east as {state('east')}"
    need(lambda: sites.run("launch", "east:shop", "--disks-only"), 20, "the launch", 1)
    return False, f"west was fenced, and east runs it with {get(sites, 'east:shop')!r}"


main(trial)
