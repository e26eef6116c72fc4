"""With every voter's log lost, a restore without `--force` brings the backup's snapshots back, and no later one.

In the control the logs are kept, so it must be refused."""

import os
import shutil

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL, "e2": "catalog,storage", "e3": "catalog,storage"})
    need(lambda: all(len(s.voters(name)) == 3 for name in s.nodes), 60, "three voters")
    images = {"a": os.urandom(1 << 20)}
    s.load("east", "shop", images)
    s.run("site", "backup", "east", "backup.json")
    s.load("east", "later", {"a": os.urandom(4096)})
    s.stop(*s.nodes)
    for name in [] if control else s.nodes:
        shutil.rmtree(s.home / name / "data/catalog")
    s.start("e2")
    s.start("e3")
    need(lambda: s.listens("e2") and s.listens("e3"), 60, "the other voters")

    worked, said = s.attempt("site", "restore", "backup.json", "--dir", s.home / "e1/node")
    if control or not worked:
        return control and not worked and "newer" in str(said), f"the restore said {said}"
    s.start("e1")
    is_whole = until(lambda: s.export("east:shop@one"), 120, 1) == images
    flocks = [it["name"] for it in need(lambda: s.run("ls", "east"), 60, "the list")["flocks"]]
    return is_whole and flocks == ["shop"], f"it has {flocks}; shop reads back: {is_whole}"


main(trial)
