"""Area: moves. Copies that are stalled on one partner do not keep another partner's flock from its standby.

North is lost with as many copies under way to west as its limit allows. In the control there is one fewer."""

import os

from chained_sites import mesh
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    def from_north(state: str) -> int:
        jobs = sites.run("job", "ls", "west")["jobs"]
        return sum(it["from"] == "north" and it["state"] == state for it in jobs)

    mesh(sites, "east", "west", "north")
    count = sites.run("job", "limits", "west")["copies"] - control
    sites.run("link", "cap", "north", "west", "100kbit")
    for number in range(count):
        sites.load("north", f"f{number}", {"vm": os.urandom(2 << 20)})
        sites.run("copy", f"north:f{number}@one", "west", "--detach")
    need(lambda: from_north("running") == count, 120, "north's copies to begin", 1)
    sites.stop("north1")
    need(lambda: from_north("stalled") == count, 120, "north's copies to stall", 1)

    sites.load("east", "shop", {"vm": os.urandom(48 << 20)})
    sites.run("protect", "east:shop", "west", "--every", "5s")
    is_copied = until(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 90, 1)
    jobs = [it for it in sites.run("job", "ls", "west")["jobs"] if it["from"] == "east"]
    saw = [(it["state"], it["step"]) for it in jobs[:1]]
    return bool(is_copied), f"beside {count} stalled copies, shop's is {saw}"


main(trial)
