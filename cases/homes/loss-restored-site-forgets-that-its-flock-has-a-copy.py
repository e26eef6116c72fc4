"""East is restored to before it copied a flock to west, which has deleted that copy. West is restored too, and has the copy
again. East is lost and failed over. When it returns behind a cut link, it must not run the flock.

In the control west keeps its copy, and is not restored."""

from chained_sites import mesh
from failed_over import FAILOVER, run_plan, served
from partitioned_sites import connect, jobs_end, main
from verdict import need, until


def trial(s, control):
    mesh(s, "east", "west")
    s.load("east", "shop", {"vm": bytes(1 << 20)})
    s.run("site", "backup", "east", "east.json")
    s.run("copy", "east:shop@one", "west")
    jobs_end(s, "west")
    s.run("site", "backup", "west", "west.json")
    if not control:
        s.run("rm", "west:shop", "--yes")
    s.restart_restored("east1", s.home / "east.json")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "the launch")
    s.stop("east1")
    if not control:
        s.restart_restored("west1", s.home / "west.json")
    run_plan(s, *FAILOVER)
    s.run("launch", "west:shop", "--disks-only")

    s.cut(["east1"], ["west1"])
    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if not until(lambda: served(s, "east:shop"), 15):
        return True, f"east waits: {s.attempt('launch', 'east:shop', '--disks-only')[1]}"
    east, west = connect(s, "east:shop"), connect(s, "west:shop")
    for disk in east, west, east:
        disk.write(0, bytes(4096))
        disk.flush()
    return False, "both confirm writes"


main(trial)
