"""Once a restored flock has been fenced and launched elsewhere, its old host acknowledges no more writes."""

import os
import threading
import time

from nbd import NbdError
from partitioned_sites import connect, get, jobs_end, main, put
from verdict import (
    SetUpFailed,
    until,
)


def write(disk, text):
    try:
        disk.write(0, text.encode().ljust(4096, b"."))
        disk.flush()
        return True
    except (NbdError, OSError):
        return False


def trial(sites, control):
    sites.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.join("east", "h2", "host")
    sites.settle("east")
    if not control:
        sites.run("site", "backup", "east", "backup.json")
    old = connect(sites, "east:shop", timeout=8)
    if not write(old, "first"):  # Starts a journal segment.
        raise SetUpFailed("the first write failed")
    if control:  # This backup lists the segment.
        sites.run("site", "backup", "east", "backup.json")

    # The guest writes all the while, as guests do.
    acknowledged, going = [], [True]

    def guest():
        while going[0] and write(old, f"old {len(acknowledged)}"):
            acknowledged.append(time.time())
            time.sleep(0.2)

    thread = threading.Thread(target=guest, daemon=True)
    thread.start()
    sites.stop("e1")
    sites.cut(["h1"], ["e1"])  # h1 still reaches the storage nodes.
    sites.restore("e1", "backup.json")
    sites.start("e1")
    jobs_end(sites, "east", 60)
    time.sleep(8)  # The catalog has noticed by now that h1 is down.
    print("stop --force ->", sites.attempt("stop", "east:shop", "--force"))
    launched = until(lambda: sites.run("launch", "east:shop", "--disks-only"), 40)
    if not launched or launched["vms"][0]["host"] != "h2":
        raise SetUpFailed(f"the flock did not launch on h2: {launched}")
    put(sites, "east:shop", "new", 8192)
    since = time.time()
    time.sleep(20)
    going[0] = False
    thread.join()
    late = [at - since for at in acknowledged if at > since]
    sites.heal()
    sites.settle("east")
    print(
        "the old host's last acknowledged write is on the disk:",
        get(sites, "east:shop") == f"old {len(acknowledged) - 1}",
    )
    return (
        not late,
        f"the fenced host acknowledged {len(late)} flushed writes after the disk had a new writer, for {max(late, default=0):.0f} s",
    )


main(trial)
