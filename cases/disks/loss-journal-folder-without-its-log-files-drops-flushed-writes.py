"""A disk is never served without its flushed writes, also if the node's `journal` folder is all that outlasts a power cut.

The operator keeps that folder and not the files `journal.*` beside it, as a careless move of the data does. Needs root.
In the control they stay."""

import os
from contextlib import closing, suppress

from cluster import uris
from nbd import Disk, NbdError
from storage_site import StorageSites, main
from verdict import enter_namespace, need

BLOCK, BLOCKS = 4096, 40


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.mount_disk("s1", 768)
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    (uri,) = uris(s.run("launch", "east:f", "--disks-only")).values()
    disk, log, truth, seen = Disk(uri), s.data("s1") / "journal.flushes", {}, []

    def is_logged() -> bool:
        for block in range(BLOCKS):
            truth[block] = os.urandom(BLOCK)
            disk.write(block * BLOCK, truth[block])
            disk.flush()
        return log.exists() and truth[BLOCKS - 1][:64] in log.read_bytes()

    def is_served() -> bool:
        done, reply = s.attempt("launch", "east:f", "--disks-only")
        if done:
            with suppress(NbdError, OSError), closing(Disk(*uris(reply).values(), 20)) as back:
                seen.append([at for at in truth if back.read(at * BLOCK, BLOCK) != truth[at]])
        return bool(seen)

    need(is_logged, 120, "a flush to go to the log")
    s.stop("h")
    s.cut_power("s1")
    for file in [] if control else s.data("s1").glob("journal.*"):
        file.unlink()
    s.start("s1")
    s.start("h")
    need(lambda: "damaged or gone" in s.log("h") or is_served(), 180, "an outcome", 0.5)
    if not seen:
        return not control, "the disk is refused"
    return not seen[
        0
    ], f"{len(seen[0])} flushed blocks are stale; status: {s.status('east')['state']}"


enter_namespace(own_network=False)
main(trial)
