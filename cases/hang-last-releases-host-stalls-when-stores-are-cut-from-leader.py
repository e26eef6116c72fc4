"""In a site that was once restored, a host on 0.6.0 writes while two storage nodes are cut off from the catalog's leader alone. Needs root.

In the control the site was never restored."""

import re
import time

from cluster import binary, old_release
from partitioned_sites import jobs_end, main, put
from verdict import need

OLD = old_release("06ac382")
VOTERS, STORES = ["c0", "c1", "c2"], ["s1", "s2", "s3"]


def trial(s, control):
    def last_term_led(name):
        return max(map(int, re.findall(r"leading the catalog term=(\d+)", s.log(name))), default=0)

    roles = {**dict.fromkeys(VOTERS, "catalog,link"), **dict.fromkeys(STORES, "storage")}
    s.site("east", {**roles, "h": "host"})
    s.load("east", "shop", {"a": b"x" * (1 << 20)})
    s.run("site", "backup", "east", "backup.json")
    s.stop(*roles)
    if not control:
        s.restore("c0", "backup.json")
    s.program = binary()
    for name in roles:
        s.start(name)
    s.settle("east")
    need(lambda: s.voters("c0") == VOTERS, 60, "three voters")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    s.cut([max(VOTERS, key=last_term_led)], ["s1", "s2"])
    time.sleep(8)  # Their calls now go through another voter.
    try:
        put(s, "east:shop", "first")
    except TimeoutError:
        return False, "the guest's flush has not returned in 20 s"
    return True, "the guest's flush returned"


main(trial, OLD)
