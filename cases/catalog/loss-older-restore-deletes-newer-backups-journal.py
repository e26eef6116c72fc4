"""Restoring an older backup first, with no `gc`, does not destroy flushed writes that a newer backup then needs."""

import time

from partitioned_sites import get, jobs_end, put
from sites_by_hand import main


def restore(sites, backup):
    sites.stop("e1")
    sites.restore("e1", backup)
    sites.start("e1")
    sites.settle("east")
    jobs_end(sites, "east")


def trial(sites, control):
    sites.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    sites.load("east", "shop", {"a": bytes(1 << 20)})
    sites.run("site", "backup", "east", "older.json")
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "flushed")
    sites.run("site", "backup", "east", "newer.json")
    if not control:
        restore(sites, "older.json")
        time.sleep(15)
    restore(sites, "newer.json")  # "Run gc once you are sure that no newer backup exists."
    sites.run("launch", "east:shop", "--disks-only")
    kept = get(sites, "east:shop") == "flushed"
    return (
        kept,
        f"the write that was flushed before the newer backup is {'there' if kept else 'GONE'}; problems: {sites.status('east')['problems']}",
    )


main(trial)
