"""An evacuation that is weighed in several lots fails just the flocks that its dry run named.

`status` at so large a site comes to use what it has heard from its partner, and never for long once that is gone."""

from concurrent.futures import ThreadPoolExecutor

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import until

CLONES, MOVED, ROOM = 101, 40, 36


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "seed", {"vm": b"seed".ljust(8192)})
    names = [f"{'go' if number < MOVED else 'stay'}{number:03}" for number in range(CLONES)]
    clone = "launch", "east:seed", "--disks-only", "--as"
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: sites.run(*clone, name), names))
    sites.run("project", "set", "west", "default", "--cpus", MOVED if control else ROOM)

    command = "site", "evacuate", "east", "west", "--match", "go*"
    reports = dry_run(sites, *command), run_plan(sites, *command)
    named, failed = ([it["flock"] for it in report["flocks"] if it["error"]] for report in reports)
    if named != failed or len(named) != (0 if control else MOVED - ROOM):
        return False, f"the dry run named {named}, and {failed} failed"

    if not until(lambda: "west" in sites.status("east")["partner_age_s"], 60):
        return False, "east does not say when it heard from west"
    sites.stop("w1")

    def is_cut_off() -> bool:
        status = sites.status("east")
        return status["cut_off_sites"] == ["west"] and not status["partner_age_s"]

    return bool(until(is_cut_off, 60)), f"{failed} failed, as named"


main(trial)
