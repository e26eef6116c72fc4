"""A failover does not take a flock that runs at a silent north, though the standby's copy came from a former home.

The flock moves from south to east. One cut then parts south and west from east and north. On the one side, east is
paired with north and evacuated there. On the other, south's snapshot is copied to west, which fails east over. Either
the evacuation or the failover must leave the flock alone. In the control the copy is made before the cut."""

from chained_sites import chain, pass_on, spread
from failed_over import FAILOVER, run_plan, served
from partitioned_sites import PartitionedSites, get, jobs_end, main, put


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    def runs_at(site: str) -> bool:
        return sites.attempt("show", f"{site}:shop")[0] and bool(served(sites, f"{site}:shop"))

    def copy_to_west() -> None:
        sites.run("copy", "south:shop@one", "west")
        jobs_end(sites, "west")

    chain(sites, "south", "east", "west", "north")
    sites.run("site", "pair", "south", "west")
    spread(sites, "south")
    if control:
        copy_to_west()
    pass_on(sites, "south", "east")
    jobs_end(sites, "south")

    sites.cut(["south1", "west1"], ["east1", "north1"])
    if not control:
        copy_to_west()
    sites.run("site", "pair", "east", "north")
    evacuation = run_plan(sites, "site", "evacuate", "east", "north")
    sites.stop("east1")
    failover = run_plan(sites, *FAILOVER)
    homes = [site for site in ("west", "north") if runs_at(site)]
    for site in homes:
        put(sites, f"{site}:shop", f"written at {site}")
    return len(homes) < 2, (
        f"the evacuation is {evacuation['state']}, the failover is {failover['state']}, and "
        f"the flock has these flushed writes: {[get(sites, f'{site}:shop') for site in homes]}"
    )


main(trial)
