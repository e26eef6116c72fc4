"""A flock whose disks a catalog restore left at different instants stays marked as such when a later backup is restored."""

import time

from cluster import uris
from nbd import Disk
from partitioned_sites import jobs_end, text_of
from sites_by_hand import main
from verdict import until


def trial(sites, control):  # The control restarts the node instead of the second restore.
    sites.site("east", {"e1": "catalog,link", "s1": "storage", "s2": "storage", "h1": "host"})
    sites.load("east", "shop", {"log": bytes(1 << 20), "table": bytes(1 << 20)})

    def launch():
        launched = uris(sites.run("launch", "east:shop", "--disks-only"))
        return {vm: Disk(uri) for (vm, _), uri in launched.items()}

    def put(vm, text, offset=0):
        disks[vm].write(offset, text.encode().ljust(4096, b"."))
        disks[vm].flush()

    def restore(backup):
        sites.stop("e1")
        if backup:
            sites.restore("e1", backup)
        sites.start("e1")
        jobs_end(sites, "east")
        time.sleep(3)
        return sites.status("east")["damaged"]

    disks = launch()
    put("log", "1")  # The log is always flushed before the table is written.
    put("table", "1")
    sites.run("site", "backup", "east", "first.json")
    put("log", "2")
    put("table", "2")
    journal = sites.home / "s1/data/journal"  # The idle disk gives up its segment.
    until(lambda: put("table", "busy", 8192) or len(list(journal.glob("*.segment"))) < 2, 130, 1)
    first = restore("first.json")
    sites.run("site", "backup", "east", "second.json")
    second = restore(None if control else "second.json")
    saw = f"damaged after the first restore: {first}, after the second: {second}"
    try:
        has = {vm: int(text_of(d.read(0, 4096)).strip("\0") or 0) for vm, d in launch().items()}
    except RuntimeError as refusal:
        return True, f"{saw}; {refusal}"
    return has["log"] >= has["table"], f"{saw}; `launch` works and serves these writes: {has}"


main(trial)
