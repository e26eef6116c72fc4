"""A failover does not take a flock from a silent north, though north has given this site up while it was cut off.

West is cut off. The operator calls it lost at north, pairs that with east and evacuates east there. Then the operator
fails east over at west after all. In the control east and north are paired before the cut."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, jobs_end, main


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if control:
        sites.run("site", "pair", "east", "north")
        sites.run("copy", "east:shop", "north")
    sites.cut(["west1"], ["east1", "north1"])
    sites.run("site", "unpair", "north", "west", "--force")
    sites.run("site", "pair", "east", "north")
    sites.run("site", "evacuate", "east", "north")
    sites.stop("east1")
    report = run_plan(sites, *FAILOVER)
    homes = [site for site in ("west", "north") if served(sites, f"{site}:shop")]
    return homes == ["north"], f"the failover is {report['state']}, and the flock runs at {homes}"


main(trial)
