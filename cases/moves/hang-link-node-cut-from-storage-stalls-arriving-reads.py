"""An arriving disk's reads go on through other link nodes when one reaches its catalog but no storage node."""

import time

from arriving_reads import are_reads_prompt, arriving_disk
from partitioned_sites import main


def trial(s, control):  # In the control that link node is cut from the catalog as well.
    for site in "east", "west":
        roles = {"c": "catalog,link,host", "l": "link", "s": "storage"}
        s.site(site, {site[0] + name: role for name, role in roles.items()})
    disk, image = arriving_disk(s)

    s.cut(["wl"], ["ws"] + ["wc"] * control)
    time.sleep(10)

    return are_reads_prompt(disk, image, stall_s=15)


main(trial)
