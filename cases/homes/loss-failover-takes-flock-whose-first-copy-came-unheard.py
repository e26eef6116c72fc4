"""A failover does not take a flock that runs at a silent north, though its home never heard that the copy had come.

East cannot call west while its first copies end, and then west is cut off. One flock is moved to north along a new
pairing, and the other by way of south. Either the move or the failover must leave each alone. In the control east hears
that the copies have come."""

import os

from chained_sites import chain
from partitioned_sites import PartitionedSites, jobs_end, main
from passed_on_holes import cap
from two_homes import fails_over_safely, try_move
from verdict import need

FLOCKS = ("direct", "far")


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def is_at_west(flock: str, arriving: bool) -> bool:
        shown = s.run("show", f"west:{flock}")
        return bool(shown["arriving"] if arriving else shown["snapshots"] and not shown["arriving"])

    chain(s, "south", "east", "west", "north")
    for flock in FLOCKS:
        s.load("east", flock, {"vm": os.urandom(4 << 20)})
        s.run("launch", f"east:{flock}", "--disks-only")
    cap(s, "east", "west", "100kbit")
    for flock in FLOCKS:
        s.run("copy", f"east:{flock}@one", "west", "--detach")
    need(lambda: all(is_at_west(it, True) for it in FLOCKS), 60, "the copies to begin")
    if not control:
        s.drop([f"meta skgid {s.group('west1')} th sport {s.port + 2}"], "reports")
    cap(s, "east", "west", "off")
    need(lambda: all(is_at_west(it, False) for it in FLOCKS), 120, "the copies to come")
    if control:
        jobs_end(s, "east")

    s.cut(["west1"], ["south1", "east1", "north1"])
    for site in "east", "south":
        s.run("site", "pair", site, "north")
    try_move(s, "east:direct", "north")
    try_move(s, "east:far", "south")
    try_move(s, "south:far", "north")
    return fails_over_safely(s, *FLOCKS)


main(trial)
