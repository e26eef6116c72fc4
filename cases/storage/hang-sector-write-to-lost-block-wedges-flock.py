"""A flock whose guest has written part of a block that the site has lost can still be stopped, if
need be by force, and restored to an undamaged snapshot."""

import os
import time

from arriving_with_link_cut import outcome
from cluster import cluster, noise, uris
from lose_chunks import lose
from nbd import Disk, NbdError
from verdict import (
    CONTROL,
    report,
)

# The control loses the same chunk, and writes the sector in the next block.
LOST = 1 << 20
SECTOR = LOST + (4096 if CONTROL else 0)


def launch(site) -> Disk:
    return Disk(uris(site.run("launch", "east:f", "--disks-only"))["vm", "d"], 20)


def main() -> tuple[int, str]:
    with cluster("--nodes", 3, "--hosts", 1) as site:
        image, block = noise(site.scratch / "d.raw", 16), os.urandom(4096)
        site.load("east", "f", {"vm": {"d": image}}, "good")
        disk = launch(site)
        disk.write(LOST, block)
        disk.close()
        site.run("stop", "east:f")
        time.sleep(3)
        if lose(site, "east", block[100:200]) != 3:
            return 2, "the chunk's three copies were not found"
        host = site.nodes("east", "host")[0]
        site.kill(host)  # Empties its cache.
        site.dev("start", host["name"])

        disk, written = launch(site), 0
        try:
            disk.write(SECTOR, os.urandom(512))
            while written < 100:
                disk.write((4 + written % 8) << 20, os.urandom(1 << 20))
                written += 1
        except (NbdError, TimeoutError):
            pass
        disk.close()

        cancelling, (_, stopping) = (
            "no job was left",
            outcome(site, 60, "stop", "east:f", "--force"),
        )
        for job in site.run("job", "ls", "east")["jobs"]:
            if not job["ended"]:
                cancelling = outcome(site, 15, "job", "cancel", job["job"])[1]
        restore, restoring = outcome(site, 30, "restore", "east:f@good")
        if (
            restore == "done"
            and launch(site).read(LOST, 4096) == image.read_bytes()[LOST : LOST + 4096]
        ):
            return (
                0,
                f"{written} of 100 MiB were written elsewhere on the disk, and the flock was restored",
            )
        if not site.run("verify", "east:f@good")["ok"]:
            return 2, "the snapshot is damaged too"
        return 1, f"other writes hung after {written} MiB; {stopping}; {cancelling}; {restoring}"


report(main)
