"""With no `@SNAP`, `export` and `launch --as` of a copy do not silently take a snapshot that a promotion overruled.

In the control the old home takes no snapshot after the promotion."""

import time

from chained_sites import chain, spread
from partitioned_sites import PartitionedSites, get, jobs_end, main, put, text_of


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    spread(s, "east", "west")
    s.cut_link()
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    put(s, "east:shop", "overruled")
    if not control:
        s.run("snapshot", "east:shop@late")
    s.heal()
    jobs_end(s, "west", 90)
    jobs_end(s, "east", 90)
    time.sleep(15)  # For east to hear what the promotion went on from.
    exported = text_of(s.export("east:shop")["vm"])
    s.run("launch", "east:shop", "--as", "drill", "--disks-only")
    cloned = get(s, "east:drill")
    s.stop("west1")
    promoted = s.run("promote", "east:shop", "--force")
    return "overruled" not in (exported, cloned), (
        f"the export reads {exported!r} and the clone {cloned!r}; "
        f"promote takes {promoted['snapshot']}, and passes over {promoted.get('passed_over')}"
    )


main(trial)
