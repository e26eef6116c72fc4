"""A failover does not take a flock that runs at north, though the standby was restored to before it met north.

All three sites are paired, and east is evacuated to north and switched off. West is restored from a backup that lacks its
pairing with north, though its node remembers that. Its failover of east must leave the flock alone, as north is up and
nobody has given it up. In the control the backup is newer than the pairing."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import ALL, get, jobs_end, put
from passed_on_holes import restore
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west")
    sites.site("north", {"north1": ALL})
    copied(sites, "shop")
    jobs_end(sites, "east")
    sites.run("site", "backup", "west", "backup.json")
    for site in "east", "west":
        sites.run("site", "pair", site, "north")
    if control:
        sites.run("site", "backup", "west", "backup.json")
    sites.run("site", "evacuate", "east", "north")
    put(sites, "north:shop", "written at north")
    sites.stop("east1")

    restore(sites, "west", "backup.json")
    failover = run_plan(sites, *FAILOVER)
    homes = [site for site in ("west", "north") if served(sites, f"{site}:shop")]
    for site in homes:
        put(sites, f"{site}:shop", f"written at {site}")
    return homes == ["north"], (
        f"the failover is {failover['state']}, with the notes {[it.get('note') for it in failover['flocks']]}, and "
        f"the flock has these flushed writes: {[get(sites, f'{site}:shop') for site in homes]}"
    )


main(trial)
