"""A site's only storage node starts with damaged inodes in its index, journal and packs, and has lost nothing once they are mended."""

import os
import time

from cluster import uris
from damaged_inodes import start_with_flipped_bits
from nbd import Disk
from storage_site import main
from verdict import SetUpFailed, enter_namespace, need, until


def trial(sites, control):
    sites.mount_disk("s", 1024)
    sites.site("east", {"c": "catalog,link", "h": "host", "s": "storage"})
    image, written, data = {"vm": os.urandom(2 << 20)}, os.urandom(1 << 16), sites.data("s")
    sites.load("east", "f", image)
    need(lambda: any(data.glob("store/index/tables/*")), 90, "a checkpoint of the index")
    uri = uris(sites.run("launch", "east:f", "--disks-only"))["vm", "root"]
    disk = Disk(uri)
    disk.write(0, written)
    disk.flush()
    sites.stop("h", "s")
    kinds = [list(data.glob(f"{it}/*")) for it in ("store/index/tables", "store/packs", "journal")]
    if not all(kinds):
        raise SetUpFailed(f"a kind of file is missing: {kinds}")
    inodes = [] if control else [file.stat().st_ino for files in kinds for file in files]

    start_with_flipped_bits(sites, "s", inodes)
    until(lambda: sites.exit_status("s") is not None or sites.log("s").count(" started ") == 2, 90)
    if sites.exit_status("s") is not None:
        return False, f"the node exits: {sites.log('s').splitlines()[-1]}"
    for _ in range(3):
        sites.attempt("gc", "east", timeout=10)
    # Long enough for an idle node to make a checkpoint past the packs that it could not read.
    sites.load("east", "later", {"vm": os.urandom(1 << 20)})
    time.sleep(25)

    sites.stop("s")
    start_with_flipped_bits(sites, "s", inodes)
    if not until(lambda: sites.export("east:f@one") == image, 90, 2):
        return False, f"with the inodes mended: {sites.attempt('verify', 'east:f@one')[1]}"
    sites.start("h")
    if not until(lambda: sites.attempt("snapshot", "east:f@two")[0], 90, 2):
        return False, f"the journal does not fold: {sites.run('show', 'east:f')}"
    is_kept = sites.export("east:f@two") == {"vm": written + image["vm"][len(written) :]}
    return is_kept, f"the snapshot reads back, and the write is {'kept' if is_kept else 'LOST'}"


enter_namespace()
main(trial)
