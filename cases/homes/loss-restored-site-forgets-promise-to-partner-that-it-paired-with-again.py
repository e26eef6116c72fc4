"""A failover does not take a flock that runs at a silent north, though north was restored to before it paired again.

North is paired with the standby west at its backup, and the two are then unpaired and paired again. West is cut off, and north
is restored. East is paired with north and evacuated there, and west fails east over. Either the evacuation or the failover must
leave the flock alone. In the control the backup is newer than the second pairing."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from passed_on_holes import restore
from two_homes import await_trade


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    def runs_at(site: str) -> bool:
        return sites.attempt("show", f"{site}:shop")[0] and bool(served(sites, f"{site}:shop"))

    chain(sites, "east", "west", "north")
    await_trade(sites, "north", "west")
    sites.run("site", "backup", "north", "backup.json")
    sites.run("site", "unpair", "north", "west")
    sites.run("site", "pair", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if control:
        sites.run("site", "backup", "north", "backup.json")

    sites.cut(["west1"], ["east1", "north1"])
    restore(sites, "north", "backup.json")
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
