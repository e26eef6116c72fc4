"""A failover of east does not take a flock from a silent north, to which it went by way of a site that west does not know.

The pairings are east-west, west-north and north-south. While west is cut off, east is paired with south, and the flock
is moved there and then to north, which may refuse it. In the control that pairing is made before the cut."""

from chained_sites import chain, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, jobs_end, main
from verdict import need


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    def is_ready() -> bool:
        return bool(sites.run("move", "east:shop", "south", "--dry-run"))

    chain(sites, "east", "west", "north", "south")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if control:
        sites.run("site", "pair", "east", "south")
    sites.cut(["west1"], ["east1", "north1"])
    sites.run("site", "pair", "east", "south")
    need(is_ready, 60, "south to take the flock")
    pass_on(sites, "east", "south")
    has_moved, said = sites.attempt("move", "south:shop", "north")
    if not has_moved:
        names_step = "site unpair north west --force" in str(said)
        return names_step and bool(served(sites, "south:shop")), f"north refused: {said}"
    sites.stop("east1")
    report = run_plan(sites, *FAILOVER, "--even-if-up")
    return not served(sites, "west:shop"), f"north has it, and the failover is {report['state']}"


main(trial)
