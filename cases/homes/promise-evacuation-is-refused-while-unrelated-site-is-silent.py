"""An evacuation along a new pairing does not wait for a partner of its destination that cannot fail the flock over.

North is paired with west, which is the flock's standby, and with south, which never held it. South is down, and west can
reach north only by way of east. In the control both answer north."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, jobs_end, main


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north", "south")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if not control:
        sites.stop("south1")
        sites.cut(["west1"], ["north1"])
    sites.run("site", "pair", "east", "north")
    (moved,) = run_plan(sites, "site", "evacuate", "east", "north")["flocks"]
    if moved["state"] != "done":
        return False, f"the evacuation did: {moved}"
    sites.stop("east1")
    run_plan(sites, *FAILOVER, "--even-if-up")
    homes = [site for site in ("west", "north") if served(sites, f"{site}:shop")]
    return homes == ["north"], f"after the evacuation and a failover, the flock runs at {homes}"


main(trial)
