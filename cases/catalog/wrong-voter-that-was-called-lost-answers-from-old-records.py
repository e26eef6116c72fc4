"""A voter that was called lost, and returns behind a cut, lists no flock that the restore has dropped.

In the control there is no cut."""

import os

from partitioned_sites import PartitionedSites, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"old": "catalog,link", "s1": "storage"})
    s.run("site", "backup", "east", "backup.json")
    s.load("east", "dropped", {"vm": os.urandom(1 << 20)})
    s.stop("old", "s1")
    s.restore("s1", s.home / "backup.json", lost=["old"])
    if not control:
        s.cut(["old"], ["s1"])
    s.start("s1")
    need(lambda: s.listens("s1"), 60, "the restored site")
    s.start("old")
    listed = until(lambda: s.run("ls", "east", timeout=10), 30) or {"flocks": []}
    names = [it["name"] for it in listed["flocks"]]
    return not names, f"the old voter lists {names}"


main(trial)
