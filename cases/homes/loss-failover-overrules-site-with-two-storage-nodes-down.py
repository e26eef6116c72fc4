"""A failover is refused while its site, with two of five storage nodes down, can still be evacuated.

In the control one is down."""

from failed_over import FAILOVER, copied
from partitioned_sites import ALL, get, put
from sites_by_hand import Sites, main
from verdict import need

WORK = "written after the copy"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def are_down() -> bool:
        return sum(not it["up"] for it in sites.status("east")["nodes"]) == len(lost)

    sites.site("east", {"e1": ALL} | {f"e{number}": "catalog,storage" for number in range(2, 6)})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    copied(sites, "shop")
    lost = ["e5"] if control else ["e4", "e5"]
    sites.stop(*lost)
    need(are_down, 60, "the nodes to show as down")
    put(sites, "east:shop", WORK)
    if sites.attempt(*FAILOVER)[0]:
        return False, "the failover has overruled a site that works"
    sites.run("site", "evacuate", "east", "west")
    return get(sites, "west:shop") == WORK, "it was refused, and the site was evacuated"


main(trial)
