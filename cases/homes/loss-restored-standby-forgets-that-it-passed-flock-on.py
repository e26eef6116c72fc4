"""A failover does not take a flock that runs at a silent north, though the standby has forgotten moving it there.

The sites are paired in a chain that never changes. The flock moves from east to west and on to north. West is restored from a
backup in which it is east's copy, greets both partners, and is cut off. Its failover of east must leave the flock alone.
In the control the backup is newer than the moves."""

import time

from chained_sites import chain, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from passed_on_holes import restore


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    sites.run("site", "backup", "west", "backup.json")
    pass_on(sites, "east", "west", "north")
    jobs_end(sites, "west")
    if control:
        sites.run("site", "backup", "west", "backup.json")
    put(sites, "north:shop", "written at north")

    # West asks what it has missed only 5 s after its start.
    for seconds in 2, 1, 3.5:
        restore(sites, "west", "backup.json")
        time.sleep(seconds)
        sites.cut(["west1"], ["east1", "north1"])
        failover = run_plan(sites, *FAILOVER)
        homes = [site for site in ("west", "north") if served(sites, f"{site}:shop")]
        if homes != ["north"]:
            break
        sites.heal()
    for site in homes:
        put(sites, f"{site}:shop", f"written at {site}")
    return homes == ["north"], (
        f"the failover is {failover['state']}, with the notes {[it.get('note') for it in failover['flocks']]}, and "
        f"the flock has these flushed writes: {[get(sites, f'{site}:shop') for site in homes]}"
    )


main(trial)
