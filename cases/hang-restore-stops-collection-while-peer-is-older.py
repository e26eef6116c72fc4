"""After a catalog restore `gc` frees deleted data, also while the paired site, which is fetching nothing, still runs 0.6.0."""

import os

from cluster import old_release
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until

OLD = old_release("06ac382")


def trial(sites, control):  # In the control both sites run the new release.
    new = sites.program
    sites.site("east", {"e1": ALL})
    sites.program = new if control else OLD
    sites.site("west", {"w1": ALL})
    sites.program = new
    sites.run("site", "pair", "east", "west")
    sites.load("east", "junk", {"a": os.urandom(8 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 15)
    sites.run("rm", "east:junk", "-y")
    cycles = [sites.run("gc", "east") for _ in range(5)]
    freed = sum(cycle["bytes_freed"] for cycle in cycles)
    return freed >= 8 << 20, (
        f"five cycles freed {freed} bytes; blocked by {cycles[-1]['blocked_by']}; {sites.status('east')['problems']}"
    )


main(trial)
