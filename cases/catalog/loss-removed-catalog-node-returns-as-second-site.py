"""After a restore on a storage node, a catalog node that was removed as lost and returns does not run the old catalog beside it.

A host returns with it, and must not serve a flock that now runs on another. In the control only the host returns."""

import os
import re

from cluster import uris
from lost_rack import restore_on_s1
from nbd import Disk
from partitioned_sites import get, put
from sites_by_hand import main
from verdict import until


def trial(s, control):
    def write_at_old_host():
        (uri,) = uris(s.run("--config", old, "show", "east:shop", timeout=5)).values()
        # Until its key is revoked, the old API can follow the restored catalog and name the rightful host.
        if "/h2/r/" in uri:
            return None
        try:
            disk = Disk(uri, timeout=5)
            disk.write(0, b"old host".ljust(4096, b"."))
            disk.flush()
        except Exception as error:
            print(error)
            return None
        return uri

    def old_api_answers():
        return until(lambda: s.run("--config", old, "ls", "east", timeout=10), 1)

    storage = dict.fromkeys(("s1", "s2", "s3"), "storage")
    s.site("east", {"c1": "catalog,link", **storage, "h1": "host"})
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "first")
    s.join("east", "h2", "host")
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")
    old = s.home / "old.toml"
    old.write_text(s.config.read_text())

    s.stop("c1", "h1")  # Their rack is given up for lost.
    restore_on_s1(s, removed=("c1",))

    for name in ["h1"] if control else ["c1", "h1"]:
        s.start(name)
    if not (uri := until(write_at_old_host, 30, 1)):
        if not until(lambda: not old_api_answers(), 60, 1):
            return False, "the removed node's API still answers"
        return True, f"the old host takes no write, and the disk has {get(s, 'east:shop')!r}"
    put(s, "east:shop", "new host again", 4096)
    return False, (
        f"both hosts confirm flushed writes; {re.search('/(h.)/r/', uri)[1]} wrote 'old host' there, "
        f"and the site's disk has {get(s, 'east:shop')!r}"
    )


main(trial)
