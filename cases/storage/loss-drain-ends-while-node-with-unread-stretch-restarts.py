"""`drain --wait` goes on waiting for an unread stretch with a snapshot's only copy, also if that node restarts meanwhile.

In the control it does not restart."""

import time
from concurrent.futures import ThreadPoolExecutor

from storage_site import main
from unread_stretch import grow_site, remove_and_read
from verdict import until


def trial(sites, control):
    sectors, faulty, image = grow_site(sites)

    with ThreadPoolExecutor() as pool:
        drain = pool.submit(sites.attempt, "node", "drain", "east", "old", "--wait", timeout=30)
        until(lambda: "gives read errors" in str(sites.status("east")), 20)
        if not control:
            sites.stop("old")
            time.sleep(2)
            sites.start("old", env=faulty)
            time.sleep(3)
        drained, said = drain.result()
    return remove_and_read(sites, sectors, image, drained, said)


main(trial)
