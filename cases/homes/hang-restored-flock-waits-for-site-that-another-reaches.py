"""A restored home gets its flock back while its link to one partner is cut, if another partner reaches that one.

A flock that had moved to that partner stays there. In the control no link is cut."""

from chained_sites import mesh
from failed_over import served
from partitioned_sites import PartitionedSites, main
from passed_on_holes import restore
from verdict import until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    for flock in "stayed", "left":
        s.load("east", flock, {"a": flock.encode().ljust(1 << 20, b".")})
    s.run("site", "backup", "east", "backup.json")
    s.run("job", "wait", s.run("move", "east:left", "north", "--disks-only")["job"])
    if not control:
        s.cut(["east1"], ["north1"])
    restore(s, "east", "backup.json")
    until(lambda: s.run("launch", "east:stayed", "--disks-only"), 90, 0.5)
    until(lambda: s.run("show", "east:left")["state"] == "copy", 60)
    seen = bool(served(s, "east:stayed")), s.run("show", "east:left")["home"]
    return seen == (True, "north"), f"whether one runs, and where the other lives: {seen}"


main(trial)
