"""A node with one unreadable sector in its catalog file or in a journal segment starts, and catches up from its peers.

Needs root, loop devices and mkfs.btrfs. btrfs gives EIO for a block with a flipped bit, as a disk does for a bad sector.
"""

import mmap
import os
import subprocess
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    enter_namespace,
    shell,
    until,
)


def trial(sites, control):
    data, image = sites.home / "e3/data", sites.home / "e3.img"
    data.mkdir(parents=True)
    with open(image, "wb") as file:
        file.truncate(512 << 20)
    shell("mkfs.btrfs", "-q", image)
    shell("mount", "-o", "loop", image, data)

    def damage(path, at):
        """Flips a bit: beneath the file system, or for the control in the file, which then still reads."""
        block = path.read_bytes()[at : at + 4096]
        if control:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([block[9] ^ 1]), at + 9)
            return
        shell("sync", "-f", data)
        with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as raw:
            found, flipped = -1, 0
            while (found := raw.find(block, found + 1)) >= 0:
                raw[found + 9] ^= 1
                flipped += 1
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        try:
            path.read_bytes()
        except OSError:
            return
        raise SetUpFailed(
            f"{path.name} still reads: {path.read_bytes()[at : at + 4096] == block}, {flipped} flipped"
        )

    def comes_back():
        """Starts the node again whenever it exits, as the unit does. Returns its last words if it never stays up."""
        for _ in range(5):
            sites.start("e3")
            if (
                until(
                    lambda: sites.exit_status("e3") is not None or sites.status("east")["healthy"],
                    40,
                )
                and sites.exit_status("e3") is None
            ):
                return None
            sites.stop("e3")
            time.sleep(1)
        return sites.log("e3").strip().splitlines()[-1].replace(str(sites.home), "")

    def stop():
        sites.stop("e3")
        until(lambda: not sites.status("east")["healthy"], 20)

    try:
        sites.site(
            "east",
            {"e1": "catalog,link,storage,host", "e2": "catalog,storage", "e3": "catalog,storage"},
        )
        sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
        disk = Disk(uris(sites.run("launch", "east:shop", "--disks-only"))["vm", "root"])
        disk.write(0, os.urandom(1 << 17))
        disk.flush()

        stop()
        (segment,) = (data / "journal").glob("*.segment")
        damage(segment, 8192)
        journal = comes_back()
        if journal:
            segment.unlink()
            if comes_back():
                raise SetUpFailed("the node stays down without the segment too")

        stop()
        damage(data / "catalog/catalog.redb", 0)
        catalog = comes_back()
    finally:
        sites.stop(*sites.nodes)
        subprocess.run(["umount", data], capture_output=True)

    def say(words):
        return f"exits at every start ({words})" if words else "catches up"

    return (
        not journal and not catalog,
        f"with a bad sector in a journal segment the node {say(journal)}; in its catalog it {say(catalog)}",
    )


enter_namespace(own_network=False)
main(trial)
