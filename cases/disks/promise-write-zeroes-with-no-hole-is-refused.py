"""`nbdcopy --allocated` copies a sparse image to a disk. It zeroes with NO_HOLE, which the NBD protocol has
every server take that offers write-zeroes.

The control leaves that option out."""

import os
import subprocess
from contextlib import closing

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main

MIB = 1 << 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.load("east", "f", {"a": os.urandom(MIB)})
    (uri,) = uris(s.run("launch", "east:f", "--disks-only")).values()
    image = s.home / "sparse.raw"
    image.write_bytes(os.urandom(4096))
    os.truncate(image, MIB)
    options = [] if control else ["--allocated"]
    done = subprocess.run(["nbdcopy", *options, image, uri], capture_output=True, text=True)
    if done.returncode:
        return False, " ".join(done.stderr.split())
    with closing(Disk(uri)) as disk:
        is_right = disk.read(0, MIB) == image.read_bytes()
    return is_right, f"the copy reads right: {is_right}"


main(trial)
