"""A source keeps what belongs in holes that were passed on to its own partner, though the site between forgets them.

West salvages a flock from east and moves it on to north, which is paired with both. West is then restored to before all
that. East returns, and collects while north fills its holes from east over a capped link. The control restores nothing."""

import os
import time

from chained_sites import mesh
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def missing() -> int:
        return s.run("show", "north:shop")["missing_bytes"]

    images = {"a": os.urandom(16 << 20)}
    mesh(s, "east", "west", "north")
    s.run("site", "backup", "west", "backup.json")
    s.load("east", "shop", images)
    s.run("launch", "east:shop", "--disks-only")
    for site in "west", "north":
        s.run("link", "cap", "east", site, "200kbit")
    s.run("move", "east:shop", "west")
    s.run("rm", "east:shop", "--yes")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    if not control:
        s.stop("west1")
        s.restore("west1", s.home / "backup.json")
        s.start("west1")
        need(lambda: s.status("west"), 60, "west to start")

    s.start("east1")
    until(lambda: all(job["ended"] for job in s.run("job", "ls", "east")["jobs"]), 30)
    time.sleep(4)
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))
    for site in "west", "north":
        s.run("link", "cap", "east", site, "off")
    if not until(lambda: not missing(), 40, 0.5):
        return False, f"east freed {freed} bytes, and north lacks {missing()} for good"
    return s.export("north:shop") == images, "all holes were filled"


main(trial)
