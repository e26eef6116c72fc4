"""A schedule with no standby snapshots, prunes and follows its flock, and `restore --before` uses it."""

import os
from datetime import UTC, datetime

from cluster import uris
from nbd import Disk
from site_reports import becomes_ok, seen
from sites_by_hand import Sites, main
from verdict import until


def own(s: Sites, site: str) -> list[str]:
    names = (it["name"] for it in s.run("show", f"{site}:shop")["snapshots"])
    return [name for name in names if name.startswith("auto-")]


def makes_more(s: Sites, site: str, count: int) -> bool:
    before = set(own(s, site))
    return bool(until(lambda: len(set(own(s, site)) - before) >= count, 60))


def trial(s: Sites, _control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(4096)})
    disk = Disk(uris(s.run("launch", "east:shop", "--disks-only"))["a", "root"])
    s.run("protect", "east:shop", "--every", "1s", "--keep-within", "10m", "--keep-monthly", "2")
    moments = {}
    for data in os.urandom(4096), os.urandom(4096), os.urandom(4096):
        disk.write(0, data)
        disk.flush()
        if not makes_more(s, "east", 2):
            return False, "it takes no snapshots"
        moments[datetime.now(UTC).isoformat()] = data
        makes_more(s, "east", 2)  # Or a cut that has begun could take the next write.
    disk.close()
    if s.run("ls", "west")["flocks"] or s.run("ls", "east")["flocks"][0]["copy_age_s"] is not None:
        return False, "there is said to be a copy"
    s.run("stop", "east:shop")
    for moment, data in moments.items():
        s.run("restore", "east:shop", "--before", moment)
        if s.export("east:shop")["a"] != data:
            return False, f"the restore to before {moment} has other bytes"
    for refused in (
        "restore east:shop --before 2020-01-01",
        "restore east:shop@one --before 1s",
        "restore east:shop",
        "protect east:shop east --every 1s",
        "protect east:shop --every 1s --keep-within 1d",
    ):
        if s.attempt(*refused.split())[0]:
            return False, f"`{refused}` was accepted"

    s.run(
        "protect", "east:shop", "--every", "1s", "--keep-within", "1s", "--keep-monthly", 0, "--yes"
    )
    if not until(lambda: len(own(s, "east")) == 5, 60):
        return False, f"it keeps {own(s, 'east')}"
    s.run("move", "east:shop", "west", "--disks-only", "--when", "complete")
    left = own(s, "east")
    if not makes_more(s, "west", 3) or own(s, "east") != left:
        return False, f"after the move east has {own(s, 'east')} and west {own(s, 'west')}"
    s.run("protect", "west:shop", "east", "--every", "1s")
    if not makes_more(s, "east", 2):
        return False, "it cannot be given a standby"
    s.run("protect", "west:shop", "--no-standby")
    if not until(lambda: s.run("show", "east:shop")["protection"] is None, 60):
        return False, "the former standby still expects copies"
    return becomes_ok(s, "east") and becomes_ok(s, "west"), seen(s, "west")


main(trial)
