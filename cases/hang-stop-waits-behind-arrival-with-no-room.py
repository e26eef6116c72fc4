"""A plain `stop` ends the wait of a moved flock whose hosts filled during its move, and it can be launched later.

In the control the stop is forced."""

import os

from cluster import uris
from full_host import await_stall, full
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    image = os.urandom(8 << 20)
    s.site("east", {"e": "catalog,link,storage,host"})
    s.site("west", {"w": "catalog,link,storage", "h": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"db": image})
    s.run("link", "cap", "east", "west", "500kbit")
    job = s.run("move", "east:f", "west", "--disks-only", "--when", "complete", "--detach")["job"]
    need(lambda: (s.run("job", "show", job)["link_bytes"] or 0) > 1 << 17, 60, "the first bytes")
    with full(s, "h"):
        s.run("link", "cap", "east", "west", "1gbit")
        await_stall(s, "west")
        has_stopped, answer = s.attempt("stop", "west:f", *["--force"] * control, timeout=40)
        if not has_stopped:
            return False, f"stop: {answer}"
        is_done, answer = s.attempt("job", "wait", job, timeout=60)
        if is_done or "did not start there" not in str(answer):
            return False, f"the move said {answer}"
    disk = Disk(uris(s.run("launch", "west:f", "--disks-only"))["db", "root"])
    return disk.read(0, 4096) == image[:4096], f"the move said {answer}"


main(trial)
