"""Once a site whose disks were full has room again, every live disk takes writes again, also if a
storage node restarted while they were full. Needs the right to mount a tmpfs in a namespace of its own."""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from cluster import cluster, uris
from nbd import Disk, NbdError
from verdict import (
    CONTROL,
    enter_namespace,
    report,
)

DISKS, LEFT_FREE = 20, 40 << 20

enter_namespace()


def wait_until_healthy(site) -> None:
    for _ in range(60):
        try:
            if site.run("status", "east")["healthy"]:
                return
        except RuntimeError:
            pass
        time.sleep(1)
    raise RuntimeError("the site did not become healthy")


def refusing(disks: dict) -> list[str]:
    failed = []
    for name, disk in disks.items():
        try:
            disk.write(4096, os.urandom(4096))
            disk.flush()
        except NbdError as error:
            failed.append(f"{name} ({error})")
    return failed


def trial(site, nodes) -> tuple[int, str]:
    listed = ", ".join(f'{{ name = "d{n}", size = "16MiB" }}' for n in range(DISKS))
    file = site.scratch / "flock.toml"
    file.write_text(f'name = "f"\n[[vm]]\nname = "vm"\ndisks = [{listed}]\n')
    site.run("import", file, "east", "--snapshot", "first")
    disks = {
        name: Disk(uri)
        for (_, name), uri in uris(site.run("launch", "east:f", "--disks-only")).items()
    }
    if refusing(disks):
        return 2, "writes failed before the disks were full"

    fillers = [Path(node["data_dir"]) / "filler" for node in nodes]
    for filler in fillers:
        with open(filler, "wb") as out:
            os.posix_fallocate(out.fileno(), 0, shutil.disk_usage(filler).free - LEFT_FREE)
    if not CONTROL:
        site.kill(site.nodes("east", "storage")[-1])
        site.dev("start", nodes[-1]["name"])
    time.sleep(8)
    for filler in fillers:
        filler.unlink()

    wait_until_healthy(site)
    site.run("gc", "east")
    site.run("snapshot", "east:f")
    began = time.time()
    while failed := refusing(disks):
        if time.time() - began > 75:
            return 1, (
                f"75 s after room was made, on a healthy site that takes snapshots, {len(failed)} of {DISKS} "
                f"disks still refuse every write, such as {failed[0]}"
            )
        time.sleep(1)
    return 0, f"all {DISKS} disks took writes again once there was room"


def main() -> tuple[int, str]:
    with cluster("--nodes", 3, "--hosts", 1) as site:
        nodes, mounted = site.nodes("east", "storage"), []
        try:
            site.dev("down")
            for node in nodes:
                data, aside = node["data_dir"], node["data_dir"] + ".aside"
                os.rename(data, aside)
                os.mkdir(data)
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=512m", "none", data], check=True
                )
                mounted.append(data)
                subprocess.run(["cp", "-a", aside + "/.", data], check=True)
                shutil.rmtree(aside)
                settings = Path(data).parent / "node" / "node.toml"
                settings.write_text(
                    re.sub(r"(?m)^data_mount = .*$", f'data_mount = "{data}"', settings.read_text())
                )
            site.dev("up")
            wait_until_healthy(site)
            return trial(site, nodes)
        finally:
            for data in mounted:
                subprocess.run(["umount", "--lazy", data])


report(main)
