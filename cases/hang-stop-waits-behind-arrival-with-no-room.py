"""A plain `stop` ends the wait of a moved flock whose hosts filled during its move, and it can be launched later.

If the destination sees that in time and refuses it, it can be stopped at its source and moved later.
In the control the stop is forced."""

import os

from cluster import uris
from full_host import full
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
        need(lambda: "no host has room" in str(s.run("job", "ls", "west")), 60, "the lack of room")
        is_taken = s.run("show", "west:f")["state"] != "copy"
        if not is_taken:
            s.attempt("job", "wait", job, timeout=60)
        flock = "west:f" if is_taken else "east:f"
        has_stopped, answer = s.attempt("stop", flock, *["--force"] * control, timeout=40)
        if not has_stopped:
            return False, f"stop: {answer}"
        is_done, answer = s.attempt("job", "wait", job, timeout=60)
        if is_done or ("did not start there" if is_taken else "no host has") not in str(answer):
            return False, f"the move said {answer}"
    if not is_taken:
        s.run("move", "east:f", "west", "--keep-stopped")
    disk = Disk(uris(s.run("launch", "west:f", "--disks-only"))["db", "root"])
    return disk.read(0, 4096) == image[:4096], f"the move said {answer}"


main(trial)
