"""No collection deletes what a move in flight needs, also once the move has gone on to a later round.

A cut link interrupts the last changes of `move --within`, and they are cloned at the destination. The guest writes again,
so the deadline brings a newer round. The source then prunes and collects. The clone must get all of its snapshot, and the
flock must run at one of the sites. In the control the source does not prune."""

import os
from contextlib import suppress

from cluster import cluster
from hooks import set_hooks
from nbd import NbdError
from two_sites import attempt, block, get, put, snapshots
from verdict import CONTROL, conclude, need, until

MIB = 1 << 20
# The guest empties its cache at each shutdown, which needs over two minutes of the capped link.
BURST_BYTES = 16 * MIB
STOP = '#!/bin/sh\nexec qemu-io -f raw -c "write -s {0} 1M {1}" "$3"\n'


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def is_served(site: str) -> bool:
            flock, _ = attempt(c, "show", f"{site}:shop")
            return bool(flock) and any(it["nbd_uri"] for vm in flock["vms"] for it in vm["disks"])

        image, burst, first = c.scratch / "image", c.scratch / "burst", os.urandom(BURST_BYTES)
        image.write_bytes(os.urandom(4096).ljust(32 * MIB, b"\0"))
        burst.write_bytes(first)
        c.load("east", "shop", {"a": {"d": image}}, "base")
        set_hooks(c, c.nodes("east", "host")[0], stop=STOP.format(burst, BURST_BYTES))
        c.run("launch", "east:shop", "--disks-only")
        c.run("link", "cap", "east", "west", "1mbit")
        c.run("move", "east:shop", "west", "--within", "60s", "--timeout", "15s", "--detach")
        (last,) = need(lambda: snapshots(c, "west:shop", "arriving"), 60, "the last changes")
        c.dev("link", "cut")
        need(lambda: is_served("east"), 90, "the guest to be started again at east")
        put(c, "east:shop", block("booted again"))
        burst.write_bytes(os.urandom(BURST_BYTES))
        c.dev("link", "heal")
        c.run("launch", f"west:shop@{last}", "--as", "clone", "--disks-only")

        def has_later_round() -> bool:
            return snapshots(c, "east:shop")[-1] != last

        need(has_later_round, 120, "the deadline's round")
        is_running = until(lambda: is_served("east") or is_served("west"), 90, 0.5)
        if not CONTROL:
            need(lambda: c.works("prune", "east:shop", "--keep-last", 1), 60, "the prune")
            attempt(c, "rm", f"east:shop@{last}", "--yes")
        for _ in range(3):
            need(lambda: c.works("gc", "east"), 60, "a collection")
        c.run("link", "cap", "east", "west", "10gbit")

        def is_whole() -> bool:
            with suppress(NbdError, OSError):
                parts = (get(c, "west:clone", MIB, MIB + at) for at in range(0, BURST_BYTES, MIB))
                return b"".join(parts) == first
            return False

        has_all = bool(until(is_whole, 60, 1))
        return has_all and bool(is_running), f"the clone is whole: {has_all}; served: {is_running}"


conclude(check)
