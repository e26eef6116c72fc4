# Expected to fail: see the known issues in the README.
#!/usr/bin/env python3.11
"""A --disks-only VM that ran through its host's upgrade from 0.6.0 keeps its URI across a clean `stop` and `launch`."""

import os
import subprocess
import time

from cluster import binary, old_release, uris
from sites_by_hand import main
from verdict import (
    CONTROL,
)

OLD = old_release("06ac382")
FIRST = binary() if CONTROL else OLD  # The control only restarts the nodes.


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    sites.load("east", "shop", {"a": os.urandom(1 << 20), "unused": os.urandom(4096)})
    before = uris(sites.run("launch", "east:shop", "--disks-only"))
    path = before["a", "root"].split("socket=")[1]
    options = f"driver=nbd,server.type=unix,server.path={path},export=root,reconnect-delay=60"
    qemu = subprocess.Popen(
        ["qemu-io", "--image-opts", options],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        qemu.stdin.write("write -P 1 0 4k\n")
        qemu.stdin.flush()
        time.sleep(2)
        for name in ("e1", "h1"):
            sites.stop(name, how=15)
            sites.start(name, binary())
        sites.program = binary()
        sites.settle("east")
        said = qemu.communicate("write -P 2 0 4k\nquit\n", timeout=70)[0]
    finally:
        qemu.kill()
    assert said.count("wrote 4096") == 2, said
    sites.run("stop", "east:shop")
    after = uris(sites.run("launch", "east:shop", "--disks-only"))
    changed = [vm for vm, disk in before if before[vm, disk] != after[vm, disk]]
    old = subprocess.run(["qemu-img", "info", before["a", "root"]], capture_output=True, text=True)
    return (
        not changed,
        f"VMs whose URI changed: {changed}; a new QEMU at the former URI: {' '.join(old.stderr.split())[-130:] or 'gets in'}",
    )


main(trial, FIRST)
