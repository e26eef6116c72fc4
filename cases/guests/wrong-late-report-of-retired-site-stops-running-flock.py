"""A node that returns late to a restored site stops no flock and starts no job for a site that is gone for good.

Nor does a later backup wait for that site. In the control the node returns before the site is unpaired."""

import time

from held_hand_over import launch_shop
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def jobs():
        return s.run("job", "ls", "east")["jobs"]

    def restore(backup):
        s.run("site", "backup", "east", backup)
        s.stop("e1"), s.restore("e1", backup), s.start("e1")
        need(lambda: s.run("show", "east:shop"), 60, "the restored catalog")

    def bring_back():
        s.start("late")
        need(lambda: all(it["up"] for it in s.run("node", "ls", "east")["nodes"]), 60, "the node")
        time.sleep(5)  # It has reported by now.

    s.found_pair()
    launch_shop(s)
    for name in "prompt", "late":
        s.join("east", name, "host")
    s.settle("east")
    s.stop("late")
    restore("first.json")
    jobs_end(s, "east")  # Only a flock that was confirmed, not promoted, can be doubted again.
    s.stop("w1")
    if control:
        bring_back()
    s.run("site", "unpair", "east", "west", "--force")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    before = {it["job"] for it in jobs()}
    if not control:
        bring_back()
    state, new = (
        s.run("show", "east:shop")["state"],
        [it for it in jobs() if it["job"] not in before],
    )
    if state != "running" or new:
        return False, f"the flock is {state}, after the jobs {new}"

    def undone():
        return [it for it in jobs() if it["job"] not in before and it["state"] != "done"]

    restore("second.json")
    return bool(until(lambda: not undone(), 40)), f"a later backup leaves the jobs {undone()}"


main(trial)
