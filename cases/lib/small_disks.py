"""Gives nodes of sites made by hand a small tmpfs each."""

import os
import shutil
import subprocess

from verdict import need


def own_disk(sites, name, mib):
    data = sites.home / name / "data"
    data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", data], check=True)
    return data


def fill_up(data):
    """Leaves room for marks but not for chunks, until the file that it returns is deleted."""
    with open(data / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data).free - (4 << 20))
    return data / "filler"


def unmounting(trial):
    def wrapped(sites, control):
        try:
            return trial(sites, control)
        finally:
            sites.stop(*sites.nodes)
            for data in sites.home.glob("*/data"):
                subprocess.run(["umount", data], capture_output=True)

    return wrapped


def shrink_to_contents(tmpfs):
    """Leaves no room at all. The kernel refuses a size that a write has overtaken."""

    def shrink():
        size = f"remount,size={shutil.disk_usage(tmpfs).used}"
        return subprocess.call(["mount", "-o", size, tmpfs]) == 0

    need(shrink, 10, "the file system to shrink", 0)
