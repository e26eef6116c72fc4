"""A host that is cut off with every node of its journal confirms no flush once the site has been restored without them.

Its guest writes all the while on one connection, and needs no catalog. Needs root. In the control only the voters are cut off."""

import threading
import time

from lost_rack import is_flushed
from partitioned_sites import connect, main
from verdict import need

RACK, SURVIVORS = ("r1", "r2", "r3"), ("s1", "s2", "s3", "s4")


def trial(s, control):
    def guest():
        while not ended.wait(0.05) and is_flushed(lambda: disk):
            confirmed.append(time.monotonic())

    nodes = {"c1": "catalog,link", **dict.fromkeys(RACK, "storage"), "h1": "host"}
    s.site("east", nodes, apart=True)
    s.load("east", "shop", {"a": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    disk, confirmed, ended = connect(s, "east:shop", timeout=120), [], threading.Event()
    threading.Thread(target=guest, daemon=True).start()
    need(lambda: confirmed, 30, "the first flush")
    for name in SURVIVORS:
        s.join("east", name, "storage")
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")

    s.cut([*s.voters("c1"), *(() if control else (*RACK, "h1"))], SURVIVORS)
    before = len(confirmed)
    need(lambda: len(confirmed) > before + 2, 30, "flushes within the rack")
    s.stop("s1")
    s.restore("s1", "backup.json")
    restored = time.monotonic()
    time.sleep(15)
    ended.set()
    late = [at for at in confirmed if at > restored]
    return not late, f"{len(late)} of {len(confirmed)} flushes were confirmed after the restore"


main(trial)
