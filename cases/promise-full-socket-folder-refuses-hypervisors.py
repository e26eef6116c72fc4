# Expected to fail: see the known issues in the README.
#!/usr/bin/env python3.11
"""A hypervisor can connect to a running launch's disks while the file system of its host's socket folder is full."""

import os
import subprocess
import sys

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main

if "IN_OWN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        {**os.environ, "IN_OWN_NAMESPACE": "1"},
    )


def trial(sites, control):
    run = sites.home / "h1" / "r"
    run.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "none", run], check=True)
    try:
        sites.site("east", {"e1": "catalog,link,storage", "h1": "host"})
        image = os.urandom(1 << 20)
        sites.load("east", "shop", {"a": image})

        def fill():
            if not control:
                subprocess.run(
                    ["dd", "if=/dev/zero", f"of={run}/other", "bs=4k"], capture_output=True
                )

        def read():
            try:
                uri = uris(sites.run("show", "east:shop"))["a", "root"]
                return Disk(uri, 10).read(0, 4096) == image[:4096], "the disk was read"
            except (NbdError, OSError) as error:
                return False, f"the client got: {error}"

        sites.run("launch", "east:shop", "--disks-only")
        fill()
        works, saw = read()
        vm = sites.run("show", "east:shop")["vms"][0]
        healthy = sites.status("east")["healthy"]
        return works, f"{saw}; the VM is {vm['state']} with error {vm['error']}; healthy: {healthy}"
    finally:
        sites.stop(*sites.nodes)
        subprocess.run(["umount", "-l", run])


main(trial)
