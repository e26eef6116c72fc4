"""A flock that has passed through west to north, which south's copy does not show."""

from chained_sites import mesh, pass_on, spread
from failed_over import run_plan, served
from partitioned_sites import ALL, get, jobs_end, put
from sites_by_hand import Sites


def pass_unheard(sites: Sites) -> None:
    """West is backed up before it has the flock. North is paired only with west. East ends up lost, and south down."""
    mesh(sites, "east", "west", "south")
    sites.site("north", {"north1": ALL})
    sites.run("site", "pair", "west", "north")
    sites.run("site", "backup", "west", "backup.json")
    spread(sites, "east", "south")
    sites.stop("south1")
    pass_on(sites, "east", "west", "north")
    jobs_end(sites, "west")
    sites.stop("east1")


def stays_at_north(sites: Sites, standby: str) -> tuple[bool, str]:
    failover = run_plan(sites, "site", "failover", "east", standby, "--force")
    homes = [site for site in (standby, "north") if served(sites, f"{site}:shop")]
    for site in homes:
        put(sites, f"{site}:shop", f"written at {site}")
    return homes == ["north"], (
        f"the failover is {failover['state']}, and "
        f"the flock has these flushed writes: {[get(sites, f'{site}:shop') for site in homes]}"
    )
