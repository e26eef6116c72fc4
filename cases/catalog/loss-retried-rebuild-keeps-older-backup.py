"""`site init --backup` restores the backup that it is given, though an earlier try with an older one has failed.

The first try names a folder for `--write-config` that cannot be made. The operator mends that, and notices that there
is a newer backup. In the control there is no first try."""

import os
import shutil

from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "first", {"vm": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "older")
    s.load("east", "second", images := {"vm": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "newer")
    s.stop("e1")
    shutil.rmtree(s.home / "e1/node")
    shutil.rmtree(s.home / "e1/data/catalog")
    init = ["site", "init", "east", *s.options("e1"), *s.lose_config()]
    if not control:
        (s.home / "gone").symlink_to(s.home / "unmounted/disk")
        is_done, said = s.attempt(*init, "--backup", "older", "--write-config", "gone/admin.toml")
        need(lambda: not is_done, 0, "the first try to fail")
        print(said)
    is_done, report = s.attempt(*init, "--backup", "newer", "--write-config", s.config)
    if not is_done:
        return not control, f"refused: {report}"
    s.start("e1")
    flocks = [it["name"] for it in need(lambda: s.run("ls", "east"), 60, "the site")["flocks"]]
    is_whole = "second" in flocks and s.export("east:second@one") == images
    return is_whole, f"the site has {flocks}, and the command said {report}"


main(trial)
