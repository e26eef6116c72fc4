"""Area: guests. One VM that cannot start holds back only those that come after it, and not its flock's schedule.

With `--control`, the site has no `--restart-after`."""

import os

from failing_starts import found_failing
from hooked_hosts import ending_guests
from lost_hosts import AFTER_S, BLOCK, PATIENCE_S, problems
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

# Twelve of the schedule's periods, and half of the time that a start hook may take.
WATCH_S = 60


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def copies() -> set[str]:
        return {it["name"] for it in s.run("show", "west:shop")["snapshots"]}

    def is_copied() -> bool:
        disk.write(0, os.urandom(BLOCK))
        disk.flush()
        seen_at_west.update(copies())
        return len(seen_at_west) > before + 1

    found_failing(s, "a")
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"web": bytes(1 << 20), "db": bytes(1 << 20)})
    (web,) = s.run("launch", "east:shop", "--disks-only", "--vm", "web")["vms"]
    disk = Disk(web["disks"][0]["nbd_uri"])
    s.run("protect", "east:shop", "west", "--every", "5s")
    need(copies, PATIENCE_S, "the first copy")
    (s.home / "db.fails").touch()
    s.attempt("launch", "east:shop", "--disks-only", "--vm", "db")
    (s.home / "db.hangs").touch()
    (s.home / "db.tried").unlink()
    if not control:
        s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
        until((s.home / "db.tried").exists, 40)
    seen_at_west = copies()
    before = len(seen_at_west)
    is_right = until(is_copied, WATCH_S, 0.5)
    said = problems(s)
    (s.home / "db.hangs").unlink()
    return bool(is_right), f"two more copies came: {bool(is_right)}; `status` says {said!r}"


main(ending_guests(trial))
