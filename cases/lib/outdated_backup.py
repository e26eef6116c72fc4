"""A backup of east's catalog that a running guest has written past."""

import os
import time

from nbd import Disk

MIB = 1 << 20


def _write(disk: Disk) -> None:
    """Enough to be folded."""
    for number in range(24):
        disk.write(number % 8 * MIB, os.urandom(MIB))
    disk.flush()
    time.sleep(3)


def back_up_between_folds(sites, disk: Disk) -> None:
    _write(disk)
    sites.run("site", "backup", "east", "backup.json")
    _write(disk)
