"""A node misses a flush log that was deleted after a power cut. The disk is never served without its flushed
writes, and is whole once the log is back.

Needs root. In the control the log stays."""

import os
from contextlib import closing, suppress

from cluster import uris
from nbd import Disk, NbdError
from storage_site import StorageSites, main
from verdict import enter_namespace, need, until

BLOCK, BLOCKS = 4096, 40


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.mount_disk("s1", 768)
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    (uri,) = uris(s.run("launch", "east:f", "--disks-only")).values()
    disk, log, truth = Disk(uri), s.data("s1") / "journal.flushes", {}

    def flush(block: int) -> None:
        truth[block] = os.urandom(BLOCK)
        disk.write(block * BLOCK, truth[block])
        disk.flush()

    def is_logged() -> bool:
        for block in range(BLOCKS):
            flush(block)
        return log.exists() and truth[BLOCKS - 1][:64] in log.read_bytes()

    need(is_logged, 120, "a flush to go to the log")
    s.stop("h")
    s.cut_power("s1")
    aside = log.read_bytes()
    if not control:
        log.unlink()

    def stale_blocks() -> list[int] | None:
        """None while the disk is not served."""
        done, reply = s.attempt("launch", "east:f", "--disks-only")
        if done:
            with suppress(NbdError, OSError), closing(Disk(*uris(reply).values(), 20)) as back:
                return [at for at in truth if back.read(at * BLOCK, BLOCK) != truth[at]]
        return None

    def is_served() -> bool:
        seen.append(stale_blocks())
        return seen[-1] is not None

    def is_missed() -> bool:
        return "damaged or gone" in s.log("h")

    seen: list[list[int] | None] = []
    s.start("s1")
    s.start("h")
    need(lambda: is_missed() or is_served(), 180, "the disk to be served or refused", 0.5)
    if not seen or seen[-1] is None:
        s.stop("s1")
        log.write_bytes(aside)
        s.start("s1")
        if not until(is_served, 180, 0.5):
            return False, "the disk is not served though its log is back"
    return not seen[-1], f"the log was missed: {is_missed()}; stale blocks: {seen[-1]}"


enter_namespace(own_network=False)
main(trial)
