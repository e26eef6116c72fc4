"""`launch FLOCK@SNAP` serves the bytes of that snapshot, or is refused.

With the link cut, the guest of an arriving flock writes a sector, and a snapshot waits for its block. The
flock is stopped, restored to the move's snapshot, and launched by the name of the waiting one. The control
heals the link before the launch."""

from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, cluster
from salvaged import MIB
from two_sites import attempt, block, exported, get, make, put, snapshots
from verdict import CONTROL, conclude, need

SECTOR, AT = b"s" * 512, 11 * MIB


def heal(c: Cluster) -> None:
    c.dev("link", "heal")
    need(lambda: c.works("link", "cap", "east", "west", "off"), 60, "the cap to go")
    need(lambda: "safe" in snapshots(c, "west:shop"), 120, "the snapshot's commit")


def check() -> tuple[bool, str]:
    with ThreadPoolExecutor() as pool, cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        make(c, mib=12)
        c.run("link", "cap", "east", "west", "500kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        get(c, "west:shop")
        c.dev("link", "cut")
        (moved,) = snapshots(c, "west:shop", "arriving")
        put(c, "west:shop", SECTOR, AT)
        pool.submit(attempt, c, "snapshot", "west:shop@safe")
        need(lambda: "safe" in snapshots(c, "west:shop", "arriving"), 20, "the cut")
        # With the whole block written, the stop need not wait for the link.
        put(c, "west:shop", block("a mistake"), AT)
        c.run("stop", "west:shop")
        c.run("restore", f"west:shop@{moved}")
        if CONTROL:
            heal(c)

        if error := attempt(c, "launch", "west:shop@safe", "--disks-only", timeout=30)[1]:
            return True, f"it was not launched: {error}"
        heal(c)
        need(lambda: exported(c, "west:shop@safe")[AT:].startswith(SECTOR), 0, "the saved sector")
        read = get(c, "west:shop", len(SECTOR), AT)
        return read == SECTOR, f"shop@safe has {SECTOR[:8]}, and its launch reads {read[:8]}"


conclude(check)
