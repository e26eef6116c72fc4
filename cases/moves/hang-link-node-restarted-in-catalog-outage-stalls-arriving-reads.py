"""With the catalog down, an arriving disk's reads stay prompt when one of two link nodes restarts."""

import time

from arriving_reads import are_reads_prompt, arriving_disk
from partitioned_sites import ALL
from sites_by_hand import main


def trial(s, control):  # In the control that link node stays dead.
    s.site("east", {"e": ALL})
    s.site("west", {"c": "catalog,link", "l1": "link", "l2": "link", "h": "storage,host"})
    disk, image = arriving_disk(s)

    s.stop("c")
    time.sleep(2)
    s.stop("l1")
    if not control:
        s.start("l1")
    time.sleep(2)

    return are_reads_prompt(disk, image, stall_s=10)


main(trial)
