"""A site that has been down asks each partner before it runs a flock that has a copy elsewhere, also if nobody has yet
heard that it promoted that flock. Every `--force` here is true: the sites that could run the flock are off.

In the control north is up for east's promotion, and so hears of it."""

import time

from chained_sites import mesh
from failed_over import served
from partitioned_sites import connect, jobs_end, main
from verdict import need, until


def trial(s, control):
    mesh(s, "east", "west", "north")
    s.load("west", "shop", {"vm": bytes(1 << 20)})
    s.run("launch", "west:shop", "--disks-only")
    for site in "east", "north":
        s.run("copy", "west:shop@one", site)
    jobs_end(s, "west")

    s.stop("west1", *["north1"] * (not control))
    s.run("promote", "east:shop", "--force")
    s.run("launch", "east:shop", "--disks-only")
    if control:
        need(lambda: s.run("show", "north:shop")["home"] == "east", 60, "north to hear")
    s.stop("east1")
    if not control:
        s.start("north1")
    time.sleep(10)  # Longer than any gap that is no outage.
    need(lambda: s.run("promote", "north:shop", "--force"), 60, "north's promotion")
    s.run("launch", "north:shop", "--disks-only")

    s.cut(["east1"], ["north1"])
    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if not until(lambda: served(s, "east:shop"), 15):
        return True, f"east waits: {s.attempt('launch', 'east:shop', '--disks-only')[1]}"
    east, north = connect(s, "east:shop"), connect(s, "north:shop")
    for disk in east, north, east:
        disk.write(0, bytes(4096))
        disk.flush()
    return False, f"both confirm writes, and east's status says {s.status('east')['problems']}"


main(trial)
