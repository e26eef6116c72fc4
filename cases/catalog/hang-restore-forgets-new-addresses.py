"""After the manual's restore of a backup from before some nodes got new addresses, the site finds those nodes, which never stopped."""

import os

from sites_by_hand import main
from verdict import need, until

STORES = ["s1", "s2", "s3"]


def trial(s, control):  # In the control the nodes join again at the addresses that they had.
    s.site("east", {"e1": "catalog,link", **dict.fromkeys(STORES, "storage")})
    image = {"a": os.urandom(1 << 20)}
    s.load("east", "f", image)
    s.run("site", "backup", "east", "backup.json")
    for name in STORES:
        if not control:
            s.nodes[name]["address"] = f"{s.net}.10{name[1]}:{s.port}"
        s.rejoin(name)
        s.stop(name, how=15)
        s.start(name)
        need(lambda name=name: s.log(name).count(" started ") == 2, 60, "the restart")
        s.settle("east")
    need(lambda: s.export("east:f@one") == image, 60, "the snapshot at the new addresses")
    s.stop("e1")
    s.restore("e1", "backup.json")
    s.start("e1")
    need(lambda: s.status("east"), 60, "the restored catalog")
    if until(lambda: s.export("east:f@one", timeout=15) == image, 45):
        return True, "the snapshot reads back"
    return False, f"every node runs, and nothing can be read: {s.status('east')['problems']}"


main(trial)
