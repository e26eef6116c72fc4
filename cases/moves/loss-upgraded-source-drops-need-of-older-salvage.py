"""A source that returns upgraded keeps what it sent for holes that the last release made.

East moves a flock, deletes it and goes down. West salvages it. Both are upgraded, and east collects while west fills
its holes over a capped link. In the control west is upgraded before it salvages."""

import os
import time

from cluster import binary
from last_release import last_release
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need, until


def upgrade(s: Sites, site: str, node: str) -> None:
    s.stop(node)
    s.program = binary()
    s.start(node)
    need(lambda: s.status(site), 60, f"{site} to start")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def missing() -> int:
        return s.run("show", "west:shop")["missing_bytes"]

    images = {"a": os.urandom(16 << 20)}
    s.found_pair()
    s.load("east", "shop", images)
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    s.run("rm", "east:shop", "--yes")
    s.stop("e1")
    if control:
        upgrade(s, "west", "w1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    upgrade(s, "west", "w1")
    upgrade(s, "east", "e1")
    jobs_end(s, "east")
    time.sleep(4)
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))
    s.run("link", "cap", "east", "west", "off")
    if not until(lambda: not missing(), 30, 0.5):
        return False, f"east freed {freed} bytes, and {missing()} are missing for good"
    return s.export("west:shop") == images, "all holes were filled"


main(trial, last_release())
