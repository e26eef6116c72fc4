"""A source keeps what its destination's holes need, also if that destination gives up another site.

West salvages a flock from east, moves it to north and deletes its own copy. The flock moves back, and is salvaged again.
West gives north up, and pairs with it again once east has collected. In the control no site is given up."""

import os
import time

from chained_sites import chain
from partitioned_sites import jobs_end
from salvaged import MIB, write
from sites_by_hand import Sites, main
from verdict import need, until


def move_and_salvage(s: Sites, source: str) -> None:
    s.run("link", "cap", source, "west", "200kbit")
    s.run("move", f"{source}:shop", "west")
    s.run("rm", f"{source}:shop", "--yes")
    s.stop(f"{source}1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def missing() -> int:
        return s.run("show", "west:shop")["missing_bytes"]

    truth = bytearray(os.urandom(16 * MIB))
    chain(s, "east", "west", "north")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    move_and_salvage(s, "east")
    s.start("east1")
    jobs_end(s, "east")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    s.run("rm", "west:shop", "--yes")
    write(s, "north:shop", truth, 0, 2 * MIB)
    move_and_salvage(s, "north")
    if not control:
        s.run("site", "unpair", "west", "north", "--force")
    time.sleep(4)
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))

    s.start("north1")
    need(lambda: s.status("north"), 60, "north to start")
    s.run("site", "pair", "west", "north")
    for site in "east", "north":
        s.run("link", "cap", site, "west", "off")
    if not until(lambda: not missing(), 25, 0.5):
        return False, f"east freed {freed} bytes, and west lacks {missing()} for good"
    return s.export("west:shop")["a"] == truth, "all holes were filled"


main(trial)
