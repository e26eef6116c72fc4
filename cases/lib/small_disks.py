"""Gives nodes of sites made by hand a small tmpfs each."""

import subprocess


def own_disk(sites, name, mib):
    data = sites.home / name / "data"
    data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", data], check=True)
    return data


def unmounting(trial):
    def wrapped(sites, control):
        try:
            return trial(sites, control)
        finally:
            sites.stop(*sites.nodes)
            for data in sites.home.glob("*/data"):
                subprocess.run(["umount", data], capture_output=True)

    return wrapped
