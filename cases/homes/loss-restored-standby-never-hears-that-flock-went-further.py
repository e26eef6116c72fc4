"""A failover does not take a flock that has gone on through a silent north, though the standby has forgotten sending it there.

Four sites are paired in a chain that never changes. The flock moves along it to south, and east and north delete their
copies. West is restored from a backup in which the flock is east's copy, and has ample time to ask both partners. It is then
cut off, and its failover of east must leave the flock alone. In the control the backup is newer than the moves."""

from chained_sites import chain, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from passed_on_holes import restore
from verdict import need, until


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    def all_is_told() -> bool:
        backups = (sites.records(site, "look.json") for site in ("east", "north"))
        return not any(it["tables"].get("flock_notice") for it in backups)

    chain(sites, "east", "west", "north", "south")
    copied(sites, "shop")
    jobs_end(sites, "east")
    sites.run("site", "backup", "west", "backup.json")
    pass_on(sites, "east", "west", "north", "south")
    for site in "east", "north":
        jobs_end(sites, site)
        sites.run("rm", f"{site}:shop", "--yes")
    need(all_is_told, 60, "the notices to be sent", 0.5)
    if control:
        sites.run("site", "backup", "west", "backup.json")

    restore(sites, "west", "backup.json")
    jobs_end(sites, "west")
    until(lambda: sites.run("show", "west:shop")["home"] != "east", 30, 1)
    sites.cut(["west1"], ["east1", "north1"])
    failover = run_plan(sites, *FAILOVER)
    homes = [site for site in ("west", "south") if served(sites, f"{site}:shop")]
    for site in homes:
        put(sites, f"{site}:shop", f"written at {site}")
    return homes == ["south"], (
        f"the failover is {failover['state']}, with the notes {[it.get('note') for it in failover['flocks']]}, and "
        f"the flock has these flushed writes: {[get(sites, f'{site}:shop') for site in homes]}"
    )


main(trial)
