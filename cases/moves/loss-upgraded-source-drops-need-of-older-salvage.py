"""A source that returns upgraded keeps what it sent for holes that 0.8.0 made.

East moves a flock, deletes it and goes down. West salvages it. Both are upgraded, and east collects while west fills
its holes over a capped link. In the control the upgrade comes first."""

import os
import time

from partitioned_sites import jobs_end
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import need, until


def start(s: Sites, site: str, node: str) -> None:
    s.start(node)
    need(lambda: s.status(site), 60, f"{site} to start")


def before(s: Sites) -> Facts:
    images = {"a": os.urandom(16 << 20)}
    s.found_pair()
    s.load("east", "shop", images)
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    s.run("rm", "east:shop", "--yes")
    s.stop("e1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    return images


def after(s: Sites, images: Facts) -> tuple[bool, str]:
    def missing() -> int:
        return s.run("show", "west:shop")["missing_bytes"]

    start(s, "west", "w1")
    start(s, "east", "e1")
    jobs_end(s, "east")
    time.sleep(4)
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))
    s.run("link", "cap", "east", "west", "off")
    if not until(lambda: not missing(), 30, 0.5):
        return False, f"east freed {freed} bytes, and {missing()} are missing for good"
    return s.export("west:shop") == images, "all holes were filled"


main(before, after)
