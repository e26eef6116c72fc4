"""A flock that west has salvaged, and whose source east has deleted it. Sites are of `chained_sites`."""

from __future__ import annotations

import os
import time

from salvaged import BLOCK, MIB, write
from sites_by_hand import Sites
from verdict import need, until

Images = dict[str, bytes]


def salvage_at_west(s: Sites) -> Images:
    """Leaves east down, and its link capped."""
    images = {"a": os.urandom(16 << 20)}
    s.load("east", "shop", images)
    s.run("launch", "east:shop", "--disks-only")
    cap(s, "east", "west", "100kbit")
    s.run("move", "east:shop", "west")
    s.run("rm", "east:shop", "--yes")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    return images


def salvage_without_pages(s: Sites, east_deletes: bool = True) -> Images:
    """As `salvage_at_west`, with a map too large to cross, so that west lacks some of its pages."""
    truth = bytearray(b"".join(os.urandom(BLOCK) + bytes(BLOCK) for _ in range(8192)))
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    for at in range(0, len(truth), MIB):
        write(s, "east:shop", truth, at, BLOCK)
    images = {"a": bytes(truth)}
    cap(s, "east", "west", "10kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    if east_deletes:
        s.run("rm", "east:shop", "--yes")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    return images


def cap(s: Sites, one: str, other: str, rate: str) -> None:
    need(lambda: s.run("link", "cap", one, other, rate), 60, "the cap to change")


def copy_across_backup(s: Sites) -> None:
    """Copies shop@one to west, whose backup.json lists it as arriving."""
    cap(s, "east", "west", "100kbit")
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: s.run("show", "west:shop")["arriving"], 60, "the copy to begin")
    s.run("site", "backup", "west", "backup.json")
    cap(s, "east", "west", "off")
    s.run("job", "wait", job)


def start_east(s: Sites) -> None:
    s.start("east1")
    need(lambda: s.status("east"), 60, "east to start")
    until(lambda: not any(job["runner"] for job in s.run("job", "ls", "east")["jobs"]), 30)


def collect(s: Sites, site: str) -> int:
    """The bytes freed. The site gets time to hear what the others still want."""
    freed = 0
    for _ in range(5):
        time.sleep(2)
        freed += (until(lambda: s.run("gc", site), 10) or {}).get("bytes_freed", 0)
    return freed


def fills(s: Sites, name: str, images: Images, freed: int) -> tuple[bool, str]:
    """The verdict on a flock or a snapshot, once no link is capped."""

    def missing() -> int:
        shown = s.run("show", name.partition("@")[0])
        return max(int(state["missing_bytes"]) for state in [shown, *shown["snapshots"]])

    if not until(lambda: not missing(), 60, 0.5):
        return False, f"gc freed {freed} bytes, and {name} lacks {missing()} for good"
    return s.export(name) == images, "all holes were filled"


def restore(s: Sites, site: str, backup: str) -> None:
    """Does not wait for the site to be healthy."""
    s.stop(f"{site}1")
    s.restore(f"{site}1", s.home / backup)
    s.start(f"{site}1")
    need(lambda: s.status(site), 60, f"{site} to start")
