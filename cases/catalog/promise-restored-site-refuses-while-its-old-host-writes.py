"""With two sites, a source does not take a flock back while a host of its restored destination still confirms writes to it.

In the control west's catalog node is not cut from its other node."""

from contextlib import suppress

from held_hand_over import begin_move, found_source, hand_over_and_kill_east, launch_shop, runs
from nbd import NbdError
from partitioned_sites import connect, jobs_end, main, put
from verdict import need, until


def flushes(disk):
    try:
        disk.write(0, b"flushed at west".ljust(4096, b"."))
        disk.flush()
        return True
    except (NbdError, OSError):
        return False


def try_to_connect(s):
    with suppress(NbdError, OSError):
        return connect(s, "west:shop", timeout=8)


def trial(s, control):
    found_source(s)
    s.site("west", {"w1": "catalog,link", "w2": "storage,host"})
    s.run("site", "pair", "east", "west")
    launch_shop(s)
    s.run("site", "backup", "west", "backup.json")
    begin_move(s, "--when", "complete")
    hand_over_and_kill_east(s)
    need(lambda: not s.run("show", "west:shop")["depends_on_source"], 40, "the rest of the flock")
    old = need(lambda: try_to_connect(s), 40, "the launch")
    need(lambda: flushes(old), 1, "the first write")
    s.stop("w1")
    if not control:
        s.cut(["w1"], ["w2"])
    # Only a false word gets the restore past a storage node that is cut off.
    s.restore("w1", s.home / "backup.json", lost=[] if control else ["w2"])
    s.start("w1")
    s.start("e1")
    if not until(lambda: runs(s, "east"), 40):
        s.heal()
        if not until(lambda: runs(s, "east"), 120):
            return False, "east has not got the flock back, though west is whole again"
    jobs_end(s, "east")
    put(s, "east:shop", "flushed at east")
    if flushes(old):
        return False, "west confirmed a flush after one of east's"
    return True, "east took the flock back only once west's old host was fenced"


main(trial)
