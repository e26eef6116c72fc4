"""A restored standby hears again which flocks were launched, stopped and deleted since its backup."""

from failed_over import FAILOVER, copied, delete_at_home, run_plan
from sites_by_hand import Sites, main
from verdict import need, until

WANTED = {"launched": "running", "stopped": "stopped", "deleted": "copy"}


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def west_knows() -> bool:
        launched, stopped, deleted = (sites.run("show", f"west:{flock}") for flock in WANTED)
        running = [view["at_home"]["running"] for view in (launched, stopped)]
        return running == [True, False] and deleted["deleted_at_home"]

    sites.found_pair()
    for flock in WANTED:
        copied(sites, flock, launch=flock != "launched")
    sites.run("site", "backup", "west", "backup.json")
    sites.run("launch", "east:launched", "--disks-only")
    sites.run("stop", "east:stopped")
    delete_at_home(sites, "deleted")
    need(west_knows, 60, "west to hear of the changes")
    if not control:
        sites.restart_restored("w1", sites.home / "backup.json")
    until(west_knows, 45, 1)
    sites.stop("e1")
    run_plan(sites, *FAILOVER)
    states = {flock: sites.run("show", f"west:{flock}")["state"] for flock in WANTED}
    return states == WANTED, f"after the failover: {states}"


main(trial)
