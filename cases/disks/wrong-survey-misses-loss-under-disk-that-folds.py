"""Once a chunk is found lost, `status` names every flock that has it, also one whose disks fold while it is checked."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import uris
from lose_chunks import lose_by_hand
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

MIB = 1 << 20
BUSY = [f"busy{number}" for number in range(4)]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # In the control the guests are idle.
    def keep_folding(disk: Disk) -> None:
        while not is_over.is_set():
            disk.write(8 * MIB, os.urandom(4096) * 32)

    def stutter() -> None:
        """Only the check has to wait for this node."""
        while not is_over.wait(0.005):
            sites.signal("s3", signal.SIGSTOP)
            time.sleep(0.7)
            sites.signal("s3", signal.SIGCONT)

    def unnamed() -> list[str]:
        named = sites.status("east")["damaged"]
        return [flock for flock in BUSY if f"default/{flock}" not in named]

    def is_checked() -> bool:
        status = sites.status("east")
        return status["damaged"] and not any("are checked" in it for it in status["problems"])

    storage = dict.fromkeys(("s1", "s2", "s3"), "storage")
    sites.site("east", {"e1": "catalog,link", "h1": "host"} | storage)
    shared, disks, is_over = os.urandom(MIB), [], threading.Event()
    for flock in BUSY:
        sites.load("east", flock, {"vm": bytes(16 * MIB)})
        disks += [Disk(*uris(sites.run("launch", f"east:{flock}", "--disks-only")).values())]
        disks[-1].write(0, shared)
        sites.run("snapshot", f"east:{flock}@fold")
        sites.run("rm", f"east:{flock}@fold", "--yes")
    sites.load("east", "idle", {"vm": shared})
    sites.settle("east")
    lose_by_hand(sites, shared[500_000:500_064])
    with ThreadPoolExecutor(len(disks) + 1) as pool:
        try:
            pool.submit(stutter)
            pool.map(keep_folding, [] if control else disks)
            need(lambda: not sites.attempt("verify", "east:idle@one")[0], 30, "the loss to be met")
            need(is_checked, 120, "the check of every flock")
        finally:
            is_over.set()
    until(lambda: not unnamed(), 20, 1)
    return not (missed := unnamed()), f"flocks that lack the chunk and are not named: {missed}"


main(trial)
