"""Once a failed-over site that is paired again says `ok`, it confirms no more writes to the flocks that it has lost.

The control waits for east's jobs to end before it writes."""

import os
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER
from nbd import Disk, NbdError
from partitioned_sites import connect, jobs_end
from sites_by_hand import Sites, main
from verdict import need

FLOCKS = [f"f{number}" for number in range(200)]


def confirms(disk: Disk) -> bool:
    try:
        disk.write(0, os.urandom(4096))
        disk.flush()
    except (OSError, NbdError):
        return False
    return True


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def make(flock: str) -> None:
        sites.load("east", flock, {"vm": os.urandom(8192)})
        sites.run("launch", f"east:{flock}", "--disks-only")
        sites.run("copy", f"east:{flock}", "west")

    def attach(flock: str) -> Disk:
        need(lambda: sites.run("show", f"east:{flock}")["vms"][0]["state"] == "serving", 60, flock)
        return connect(sites, f"east:{flock}", timeout=5)

    sites.found_pair()
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(make, FLOCKS))
        sites.stop("e1")
        sites.run(*FAILOVER, "--even-if-up")
        sites.run("site", "unpair", "west", "east", "--force")
        jobs_end(sites, "west")
        sites.start("e1")
        sites.settle("east")
        sites.resume("east")  # The word is false, so east runs what west has taken.
        disks = list(pool.map(attach, FLOCKS))
    sites.run("site", "pair", "east", "west")
    need(lambda: all(sites.status(it)["state"] == "ok" for it in ("west", "east")), 90, "`ok`")
    if control:
        jobs_end(sites, "east")
    with ThreadPoolExecutor(len(disks)) as pool:
        count = sum(pool.map(confirms, disks))
    return not count, f"after both said `ok`, east confirmed writes to {count} of west's flocks"


main(trial)
