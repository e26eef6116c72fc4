"""`site unpair` must cancel the sites' transfers and end their schedules, however many there are.

Both sites are healthy, nothing is arriving, and no promotion is open. The schedules begin 16 copies a
second, as 1,000 flocks would with one a minute. The control has the same flocks, copied once an hour.
"""
# Takes 2 minutes

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from two_sites import attempt, make
from verdict import CONTROL, conclude, need

FLOCKS, EVERY = 48, "1h" if CONTROL else "3s"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1) as c:
        make(c, mib=1)

        def protect(name: str) -> None:
            c.run("launch", "east:shop@base", "--as", name, "--disks-only")
            c.run("protect", f"east:{name}", "west", "--every", EVERY, "--keep-last", 2)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(protect, (f"c{n}" for n in range(FLOCKS))))
        need(lambda: len(c.run("ls", "west")["flocks"]) == FLOCKS, 60, "the first copies", 1)
        time.sleep(5)

        began = time.monotonic()
        reply, error = attempt(c, "site", "unpair", "east", "west", timeout=150)
        took = time.monotonic() - began
        if error:
            cancelled = c.run("job", "ls", "east", "--state", "cancelled", "--limit", 5000)["jobs"]
            return False, (
                f"`site unpair` cancelled {len(cancelled)} scheduled copies, "
                f"and failed after {took:.0f} s: {error}"
            )
        return True, f"unpaired in {took:.0f} s, with {len(reply['unprotected'])} schedules ended"


conclude(check)
