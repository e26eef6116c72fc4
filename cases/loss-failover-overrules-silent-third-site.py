# Expected to fail: see the README's known issues.
"""A failover of east does not take a flock from north, where it has moved, because north is silent for some seconds."""

import signal

from chained_sites import mesh
from failed_over import FAILOVER, copied
from partitioned_sites import get, put
from sites_by_hand import main
from verdict import until

WORK = "written at north"


def trial(sites, control):  # In the control north answers.
    mesh(sites, "east", "west", "north")
    copied(sites, "shop")
    sites.stop("west1")  # So it cannot hear of the move.
    sites.run("site", "evacuate", "east", "north")
    put(sites, "north:shop", WORK)
    sites.stop("east1")
    if not control:
        sites.signal("north1", signal.SIGSTOP)
    sites.start("west1")
    sites.settle("west")
    job = sites.run(*FAILOVER, "--even-if-up", "--detach")["job"]
    until(lambda: sites.run("job", "show", job)["ended"], 15)
    sites.signal("north1", signal.SIGCONT)
    if not until(lambda: sites.run("show", "north:shop")["state"] == "copy", 10):
        return True, "north has kept the flock"
    return (
        False,
        f"north is fenced, and the flock has its last write: {get(sites, 'west:shop') == WORK}",
    )


main(trial)
