"""An old home on 0.6.0 that keeps talking to the promoted site about a copy is fenced, though that site cannot call it back.

In the control the promoted site runs 0.6.0 too. Needs root."""

from cluster import binary, old_release
from one_way_link import is_east_fenced, stall_next_copy
from partitioned_sites import main
from verdict import need


def trial(s, control):
    def is_stalled():
        return any(job["state"] == "stalled" for job in s.run("job", "ls", "west")["jobs"])

    stall_next_copy(s)
    need(is_stalled, 60, "a stalled copy")
    s.stop("w1")
    s.start("w1", None if control else binary())
    need(lambda: s.status("west"), 60, "the restart")
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    if is_east_fenced(s):
        return True, "east is fenced"
    return False, "both sites take writes"


main(trial, old_release("06ac382"))
