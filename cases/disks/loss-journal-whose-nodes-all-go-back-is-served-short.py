"""A disk is never served without its flushed writes, also if all of its journal's nodes come back with earlier data folders.

Its host is down meanwhile. The disk may be refused, and must then be whole once one node has its latest folder again.
In the control only two of the three go back."""

import os
import shutil
import signal
from contextlib import closing, suppress

from cluster import uris
from nbd import Disk, NbdError
from storage_site import StorageSites, main
from verdict import need

BLOCK, BLOCKS, NODES = 4096, 8, ("s1", "s2", "s3")


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link", "h": "host"} | dict.fromkeys(NODES, "storage"), apart=True)
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    (uri,) = uris(s.run("launch", "east:f", "--disks-only")).values()
    truth, seen = {}, []

    def is_served() -> bool:
        done, reply = s.attempt("launch", "east:f", "--disks-only", timeout=20)
        if done:
            with suppress(NbdError, OSError), closing(Disk(*uris(reply).values(), 10)) as back:
                seen.append([at for at in truth if back.read(at * BLOCK, BLOCK) != truth[at]])
        return bool(seen)

    def swap(name: str) -> None:
        journal, other = s.data(name) / "journal", s.home / f"{name}-journal"
        os.rename(journal, s.home / "swapped")
        os.rename(other, journal)
        os.rename(s.home / "swapped", other)

    with closing(Disk(uri)) as disk:
        for at in range(BLOCKS):
            truth[at] = os.urandom(BLOCK)
            disk.write(at * BLOCK, truth[at])
            disk.flush()
            for name in NODES if at == 0 else ():
                shutil.copytree(s.data(name) / "journal", s.home / f"{name}-journal")
        s.stop("h", *NODES)
    for name in NODES[control:]:
        swap(name)
    for name in (*NODES, "h"):
        s.start(name)
    need(lambda: "damaged or gone" in s.log("h") or is_served(), 180, "an outcome", 0.5)
    if not seen:
        if control:
            return False, "the disk is refused, though one node has all of it"
        s.stop("s1", how=signal.SIGTERM)
        swap("s1")
        s.start("s1")
        need(is_served, 180, "the disk, with the latest folder back", 0.5)
    return not seen[0], f"{len(seen[0])} of {BLOCKS} flushed blocks are stale"


main(trial)
