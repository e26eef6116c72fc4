"""A failover is refused while east is up and one of west's link nodes reaches it, though the other has lost its route.

In the control both have a route."""

from failed_over import FAILOVER, copied
from partitioned_sites import ALL, PartitionedSites, get, jobs_end, main, put
from verdict import until

WORK = "written after the copy"


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL, "w2": "link"})
    sites.run("site", "pair", "east", "west")
    copied(sites, "shop")
    jobs_end(sites, "east")
    put(sites, "east:shop", WORK)
    if not control:
        sites.cut(["w1"], ["e1"])
    is_done, said = sites.attempt(*FAILOVER)
    if not is_done:
        return True, f"refused: {said}"
    is_fenced = bool(until(lambda: sites.run("show", "east:shop")["state"] == "copy", 30))
    return False, (
        f"the failover is done; east is fenced: {is_fenced}; the flock has its "
        f"last write: {get(sites, 'west:shop') == WORK}"
    )


main(trial)
