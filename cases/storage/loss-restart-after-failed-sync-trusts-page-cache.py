"""A snapshot that is acknowledged after the nodes were restarted for a failed fsync is on their disks, not just in the page cache.

Needs root and loop devices. Three ext4 disks share a thin pool (a tmpfs), which fills once and is then grown.
The control empties the page cache at the restart, as a reboot would.
"""

import os
import subprocess

from sites_by_hand import main
from small_disks import shrink_to_contents
from verdict import (
    SetUpFailed,
    enter_namespace,
    shell,
)

STORAGE = ["s1", "s2", "s3"]


def trial(sites, control):
    def evict(name):
        """Drops clean pages only, as the kernel does whenever it wants the memory."""
        for pack in (sites.home / name / "data/store/packs").iterdir():
            with open(pack, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def load(flock, image):
        try:
            sites.load("east", flock, {"vm": image}, timeout=20)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            return str(error)

    pool, mounts = sites.home / "pool", []
    try:
        pool.mkdir()
        shell("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", pool)
        mounts.append(pool)
        for name in STORAGE:
            data, volume = sites.home / name / "data", pool / name
            data.mkdir(parents=True)
            shell("fallocate", "-l", "256M", volume)
            shell(
                "mkfs.ext4",
                "-q",
                "-b4096",
                "-E",
                "nodiscard,lazy_itable_init=0,lazy_journal_init=0",
                volume,
            )
            shell("fallocate", "-l", "256M", volume)  # Again, so that only free space will be thin.
            shell("mount", "-o", "loop", volume, data)
            mounts.append(data)
        sites.site("east", {"e1": "catalog,link", **dict.fromkeys(STORAGE, "storage")})
        if error := load("first", os.urandom(4096)):
            raise SetUpFailed(error)
        for data in mounts[1:]:
            shell("sync", "-f", data)
            shell("fstrim", data)

        shrink_to_contents(pool)
        image = os.urandom(1 << 20)
        if not load("shop", image):
            raise SetUpFailed("the import worked on a full pool")
        shell("mount", "-o", "remount,size=1g", pool)

        for name in STORAGE:  # As the error says.
            sites.stop(name)
            if control:
                evict(name)
            sites.start(name)
        sites.settle("east", 20)
        if error := load("shop", image):
            return True, f"the second import was refused: {error}"
        sites.settle("east")
        verified = sites.run("verify", "east:shop@one")

        for name in STORAGE:
            evict(name)
        try:
            result = (
                "reads back"
                if sites.export("east:shop@one", timeout=60)["vm"] == image
                else "HAS WRONG BYTES"
            )
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            result = f"is LOST ({error})"
        return (
            result == "reads back",
            f"the second import was acknowledged and `verify` counted {verified['copies_min']} copies; with the page cache emptied the snapshot {result}",
        )
    finally:
        sites.stop(*sites.nodes)
        for mount in reversed(mounts):
            subprocess.run(["umount", "-l", mount], capture_output=True)


enter_namespace(own_network=False)
main(trial)
