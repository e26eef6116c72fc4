"""A failover whose dry run says `ready` is not refused a moment later, with nothing changed.

The sites are unpaired, and east is then lost. The control leaves them paired."""

from contextlib import closing

from chained_sites import chain
from sites_by_hand import Sites
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with closing(Sites()) as s:
        chain(s, "east", "west")
        s.load("east", "shop", {"a": b"imported".ljust(1 << 20, b".")})
        s.run("launch", "east:shop", "--disks-only")
        s.run("protect", "east:shop", "west", "--every", "1h")
        need(lambda: s.run("show", "west:shop")["snapshots"], 60, "the first copy")
        if not CONTROL:
            s.run("site", "unpair", "east", "west")
        s.stop("east1")

        failover = ("site", "failover", "east", "west", "--force")
        is_ready = s.attempt(*failover, "--dry-run")[0]
        is_done, said = s.attempt(*failover)
        return is_ready == is_done, f"ready: {is_ready}; the failover: {str(said)[:200]}"


conclude(check)
