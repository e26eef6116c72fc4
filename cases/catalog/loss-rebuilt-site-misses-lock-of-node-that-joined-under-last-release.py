"""A site that is rebuilt from the last release's backup hears of a lock from a node that joined later, under that release.

The catalog is lost before the upgrade, so no node has signed for that one. In the control the backup lists it."""

from cluster import binary
from last_release import last_release
from late_keeper import found, lock, lock_outlasts_rebuild
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s)
    s.join("east", "h", "host")
    s.settle("east")
    lock(s)
    s.stop("e1", "h")
    s.program = binary()
    s.start("h")
    return lock_outlasts_rebuild(s, "newer" if control else "older")


main(trial, last_release())
