"""In a site of one catalog node and one storage node, `site recover` keeps the snapshots if the voter's disk is lost.

In the control it comes back with an old disk."""

import os
import shutil

from sites_by_hand import main
from verdict import until


def trial(s, control):
    images, folder = {"a": os.urandom(1 << 20)}, s.home / "c/data/catalog"
    s.site("east", {"c": "catalog,link", "s1": "storage"})
    s.stop("c")
    shutil.copytree(folder, s.home / "old")
    s.start("c")
    s.settle("east")
    s.load("east", "shop", images)
    s.settle("east")
    s.stop("c")
    shutil.rmtree(folder)
    if control:
        (s.home / "old").rename(folder)
    done = s.recover("c")
    s.start("c")
    is_kept = bool(until(lambda: s.export("east:shop@one", timeout=20) == images, 60))
    return is_kept, f"the snapshot exports: {is_kept}; the command said {done}"


main(trial)
