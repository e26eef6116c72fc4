"""A `promote` job is not `done` while a host of the old home's lost catalog confirms writes. Needs root.

The old home is restored during the promotion, to before it had the flock. In the control its nodes are not cut apart."""

from chained_sites import promotion, spread
from nbd import NbdError
from partitioned_sites import ALL, connect, main
from verdict import need, until


def flushes(disk) -> bool:
    try:
        disk.write(0, b"flushed at east".ljust(4096, b"."))
        disk.flush()
    except (NbdError, OSError):
        return False
    return True


def trial(s, control):
    def is_done():
        return promotion(s, "west")["state"] == "done"

    s.site("east", {"e1": "catalog,link", "e2": "storage,host"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "backup", "east", "backup.json")
    spread(s, "east", "west")
    old = connect(s, "east:shop", timeout=8)
    need(lambda: flushes(old), 1, "the first write")
    s.stop("e1")
    s.run("promote", "west:shop", "--force")
    if not control:
        s.cut(["e1"], ["e2"])
    # Only a false word gets the restore past a storage node that is cut off.
    s.restore("e1", s.home / "backup.json", lost=[] if control else ["e2"])
    s.start("e1")
    if not until(is_done, 20) and not control:
        s.heal()
    if not until(is_done, 120):
        return False, f"the job never ends: {promotion(s, 'west')['error']}"
    writes = flushes(old)
    return not writes, f"once the job is done, east confirms a flush: {writes}"


main(trial)
