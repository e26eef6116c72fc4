"""`import --update` without `--discard` refuses an image shorter than the disk, also if QEMU has lengthened that to whole sectors."""

import os
import subprocess

from cluster import uris
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need

MIB = 1 << 20


def trial(sites, control):  # In the control the disk has whole sectors from the start.
    image = os.urandom(MIB + 512)
    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {"a": image if control else image[: MIB + 100]})
    (uri,) = uris(sites.run("launch", "east:shop", "--disks-only")).values()
    write = ["qemu-io", "-f", "raw", "-c", f"write -P 7 {MIB} 512", "-c", "flush", uri]
    subprocess.run(write, check=True, capture_output=True)
    sites.run("stop", "east:shop")
    need(lambda: len(sites.export("east:shop")["a"]) == MIB + 512, 0, "a whole last sector")

    (sites.home / "shop-a.raw").write_bytes(image[: MIB + 100])
    passed, reply = sites.attempt("import", sites.home / "shop.toml", "east", "--update")
    size = len(sites.export("east:shop")["a"])
    names = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return not passed, f"the disk had {MIB + 512} bytes and has {size}: {reply}; snapshots {names}"


main(trial)
