"""Moves end with every write while a destination host and a link node of each site are paused, and nothing changes when those wake.

The last line says how many were taken from those nodes early, which depends on the machine's speed."""

import signal

from held_hand_over import found_source
from partitioned_sites import ALL, get, jobs_end, put
from sites_by_hand import Sites, main
from verdict import need

FLOCKS = [f"shop{number}" for number in range(8)]
PAUSED = "e2", "w2", "w3"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found_source(s)
    s.join("east", "e2", "link")
    s.found("west", "w1", ALL)
    s.join("west", "w2", "host")
    s.join("west", "w3", "link")
    for site in "east", "west":
        s.settle(site)
    s.run("site", "pair", "east", "west")
    for flock in FLOCKS:
        s.load("east", flock, {"a": bytes(1 << 20)})
        s.run("launch", f"east:{flock}", "--disks-only")
        put(s, f"east:{flock}", f"{flock} at east")

    jobs = [s.run("move", f"east:{flock}", "west", "--detach")["job"] for flock in FLOCKS]
    need((s.home / "asked").exists, 60, "a shutdown")
    for node in PAUSED * (not control):
        s.signal(node, signal.SIGSTOP)
    (s.home / "off").touch()
    for job in jobs:
        s.run("job", "wait", job, timeout=240)
    for flock in FLOCKS:
        put(s, f"west:{flock}", f"{flock} at west", 4096)

    for node in PAUSED:
        s.signal(node, signal.SIGCONT)
    for site in "east", "west":
        s.settle(site)
        jobs_end(s, site)
    for flock in FLOCKS:
        found = [get(s, f"west:{flock}", offset) for offset in (0, 4096)]
        left = s.run("show", f"east:{flock}")["state"]
        if found != [f"{flock} at east", f"{flock} at west"] or left != "copy":
            return False, f"west:{flock} has {found}, and east:{flock} is {left}"
    logs = s.log("e1") + s.log("w1")
    moves, launches = (logs.count(it) for it in ("took a move over", "from a silent host"))
    return True, f"all arrived; taken early: {moves} moves and {launches} launches"


main(trial)
