"""A failover does not take a flock that runs at north, though the standby has unpaired north and was then restored.

The flock moves along the chain from east to west and on to north, and west and north are unpaired. West is restored from a
backup that has the pairing, and the flock as east's copy. East is lost. West's failover must leave the flock alone, as north is
up and nobody has given it up. In the control the two stay paired."""

from chained_sites import chain, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import get, jobs_end, put
from passed_on_holes import restore
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    sites.run("site", "backup", "west", "backup.json")
    pass_on(sites, "east", "west", "north")
    jobs_end(sites, "west")
    if not control:
        sites.run("site", "unpair", "west", "north")
    sites.stop("east1")

    restore(sites, "west", "backup.json")
    failover = run_plan(sites, *FAILOVER)
    homes = [site for site in ("west", "north") if served(sites, f"{site}:shop")]
    for site in homes:
        put(sites, f"{site}:shop", f"written at {site}")
    return homes == ["north"], (
        f"the failover is {failover['state']}, and "
        f"the flock has these flushed writes: {[get(sites, f'{site}:shop') for site in homes]}"
    )


main(trial)
