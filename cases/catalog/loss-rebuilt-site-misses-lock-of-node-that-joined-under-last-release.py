"""A site that is rebuilt from 0.8.0's backup hears of a lock from a node that joined later, under that release.

The catalog is lost before the upgrade, so no node has signed for that one, and it is heard only after `node admit`.
In the control the backup lists it."""

from late_keeper import found, lock, lock_outlasts_rebuild
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import CONTROL


def before(s: Sites) -> None:
    found(s)
    s.join("east", "h", "host")
    s.settle("east")
    lock(s)


def after(s: Sites, _: Facts) -> tuple[bool, str]:
    s.start("h")
    return lock_outlasts_rebuild(s, "newer" if CONTROL else "older", needs_admission=not CONTROL)


main(before, after, control_is_stored=True)
