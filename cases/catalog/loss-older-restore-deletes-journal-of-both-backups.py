"""Restoring an older backup first, with no `gc`, keeps a newer backup's flushed writes, also if the guest was writing at both."""

from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import until


def restore(sites, backup):
    sites.restart_restored("e1", backup)
    jobs_end(sites, "east")


def trial(sites, control):
    sites.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    sites.load("east", "shop", {"a": b"imported".ljust(1 << 20, b".")})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "before the older")
    sites.run("site", "backup", "east", "older.json")
    put(sites, "east:shop", "before the newer")
    sites.run("site", "backup", "east", "newer.json")
    if not control:
        restore(sites, "older.json")
        until(lambda: not any(sites.home.glob("*/data/journal/*.segment")), 3)
    print("copies of the segment:", len(list(sites.home.glob("*/data/journal/*.segment"))))
    restore(sites, "newer.json")
    sites.run("launch", "east:shop", "--disks-only")
    found, problems = get(sites, "east:shop"), sites.status("east")["problems"]
    return found == "before the newer", f"the disk reads {found!r}; problems: {problems}"


main(trial)
