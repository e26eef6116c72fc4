"""West is lost, and failed over to east. East goes down before west hears. West is restored, and its flock is promoted by
force while east is off. East returns behind a cut link, and must not run the flock.

In the control west hears of the failover first."""

import time

from chained_sites import mesh
from failed_over import run_plan, served
from partitioned_sites import connect, jobs_end, main
from verdict import need, until


def trial(s, control):
    mesh(s, "east", "west")
    s.load("west", "shop", {"vm": bytes(1 << 20)})
    s.run("launch", "west:shop", "--disks-only")
    s.run("copy", "west:shop@one", "east")
    jobs_end(s, "west")
    s.run("site", "backup", "west", "west.json")
    s.stop("west1")
    run_plan(s, "site", "failover", "west", "east", "--force")
    if control:
        s.start("west1")
        need(lambda: s.run("show", "west:shop")["home"] == "east", 60, "west to hear")
    s.stop("east1", "west1")
    s.restore("west1", s.home / "west.json")
    s.start("west1")
    time.sleep(10)  # Longer than any gap that is no outage.
    need(lambda: s.run("promote", "west:shop", "--force"), 60, "west's promotion")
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
