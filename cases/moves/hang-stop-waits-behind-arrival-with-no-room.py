"""A plain `stop` ends the wait of a moved flock whose hosts filled during its move, and it can be launched later.

This release takes such a flock only by a race, so 0.8.0 took it, and the sites are upgraded.
In the control the stop is forced."""

import os
import resource
import time

from cluster import uris
from full_host import await_stall, full
from nbd import Disk
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import CONTROL, need


def upgrade_with_full_host(s: Sites) -> None:
    for node in "e", "c1", "c2", "h":
        s.start(node)
    need(lambda: s.listens("h"), 60, "the host to start")
    time.sleep(10)  # It has reached the catalog by now.
    agent = s.nodes["h"]["process"].pid
    _, hard = resource.prlimit(agent, resource.RLIMIT_NOFILE)
    resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, hard))
    time.sleep(10)  # And it has said that it is full, which only the link node could show.
    s.start("w")


def before(s: Sites) -> Facts:
    image = os.urandom(8 << 20)
    s.site("east", {"e": "catalog,link,storage,host"})
    s.site("west", {"w": "catalog,link,storage", "c1": "catalog", "c2": "catalog", "h": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"db": image})
    s.run("link", "cap", "east", "west", "500kbit")
    job = s.run("move", "east:f", "west", "--disks-only", "--when", "complete", "--detach")["job"]
    need(lambda: (s.run("job", "show", job)["link_bytes"] or 0) > 1 << 17, 60, "the first bytes")
    with full(s, "h"):
        s.run("link", "cap", "east", "west", "1gbit")
        await_stall(s, "west")
        s.stop("w")
    return {"job": job, "image": image}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    job, image = facts["job"], facts["image"]
    upgrade_with_full_host(s)
    await_stall(s, "west")
    has_stopped, answer = s.attempt("stop", "west:f", *["--force"] * CONTROL, timeout=40)
    if not has_stopped:
        return False, f"stop: {answer}"
    is_done, answer = s.attempt("job", "wait", job, timeout=60)
    if is_done or "did not start there" not in str(answer):
        return False, f"the move said {answer}"
    s.stop("h")
    s.start("h")
    s.settle("west")
    disk = Disk(uris(s.run("launch", "west:f", "--disks-only"))["db", "root"])
    return disk.read(0, 4096) == image[:4096], f"the move said {answer}"


main(before, after, control_is_stored=True)
