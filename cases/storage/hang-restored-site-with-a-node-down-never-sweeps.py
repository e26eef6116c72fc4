"""A site that is restored with one storage node of three down frees a deleted flock, as one that only restarted does.

In the control the other two restart once more, under the layout that the restore has renewed."""

import os

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until

SIZE = 8 << 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def has_freed_both_copies() -> bool:
        cycles.append(s.run("gc", "east"))
        return sum(it["bytes_freed"] for it in cycles) >= 2 * SIZE

    s.site("east", {"e1": ALL, "e2": "storage", "e3": "storage"}, apart=True)
    s.load("east", "shop", {"a": os.urandom(SIZE)})
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")
    voters = [name for name in s.nodes if "voter" in name]
    s.stop("e1", "e3", *voters)
    s.restore("e1", s.home / "backup.json")
    for name in "e1", *voters:
        s.start(name)
    need(lambda: s.run("rm", "east:shop", "--yes"), 60, "the deletion")
    cycles: list[dict] = []
    if not until(has_freed_both_copies, 10, 1) and control:
        s.stop("e1", "e2")
        for name in "e1", "e2":
            s.start(name)
    is_freed = until(has_freed_both_copies, 40, 1)
    need(lambda: is_freed or len(cycles) >= 10, 0, "ten cycles")
    freed = sum(it["bytes_freed"] for it in cycles)
    return bool(is_freed), f"{len(cycles)} cycles freed {freed} bytes: {cycles[-1]['warnings']}"


main(trial)
