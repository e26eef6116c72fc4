"""A flock is either running or stopped, and a move starts it at the destination either way. Needs root.

Area: guests. The site has room again long before the look and the move. In the control it never fills."""

import os

from partitioned_sites import put
from sites_by_hand import main
from small_disks import fill_up, own_disk, unmounting
from verdict import enter_namespace, need, until


def trial(sites, control):
    data = own_disk(sites, "e1", 300)
    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "written")

    def is_full():
        return any("is full" in problem for problem in sites.status("east")["problems"])

    if not control:
        filler = fill_up(data)
        need(is_full, 60, "east to be full")
    _, stopped = sites.attempt("stop", "east:shop")
    if not control:
        filler.unlink()
        need(lambda: not is_full(), 60, "east to have room")

    def is_served(site):
        return bool(sites.run("show", f"{site}:shop")["vms"][0]["disks"][0]["nbd_uri"])

    def state():
        return sites.run("ls", "east")["flocks"][0]["state"]

    is_true = until(lambda: (state() == "running") == is_served("east"), 40, 1)
    saw = (
        f"stop said {stopped}; then `ls` said {state()}, the disk was served: "
        f"{is_served('east')}, and `status` was {sites.status('east')['state']}"
    )
    sites.run("job", "wait", sites.run("move", "east:shop", "west")["job"])
    is_started = is_served("west")
    return is_true and is_started, f"{saw}; the move was done, and started it: {is_started}"


enter_namespace(own_network=False)
main(unmounting(trial))
