"""A clone that was running at a backup can be used again, also if its site was full when that was restored. Needs root.

In the control the site has room."""

import os

from cluster import uris
from nbd import Disk
from partitioned_sites import jobs_end
from sites_by_hand import main
from small_disks import fill_up, own_disk, unmounting
from verdict import Refused, enter_namespace, need


def trial(s, control):
    images = {vm: bytearray(os.urandom(2 << 20)) for vm in ("a", "b")}
    store = own_disk(s, "s", 256)
    s.site("east", {"head": "catalog,link,host", "s": "storage"})
    s.load("east", "f", images)
    for (vm, _), uri in uris(s.run("launch", "east:f@one", "--as", "c", "--disks-only")).items():
        disk = Disk(uri)
        images[vm][: 1 << 20] = data = os.urandom(1 << 20)
        disk.write(0, data), disk.flush(), disk.close()
    s.run("site", "backup", "east", "backup.json")
    s.stop("head")
    filler = None if control else fill_up(store)
    s.restore("head", "backup.json"), s.start("head")
    jobs_end(s, "east", 90)
    if filler:
        filler.unlink()
    need(lambda: s.run("stop", "east:c"), 60, "the fold")
    snapshots = s.run("show", "east:c")["snapshots"]
    if snapshots:  # As `status` advises.
        s.run("restore", f"east:c@{snapshots[-1]['name']}")
    try:
        return s.export("east:c") == images, "the clone was exported"
    except Refused as error:
        return False, f"its snapshots are {snapshots}, and `export` says: {error}"


enter_namespace(own_network=False)
main(unmounting(trial))
