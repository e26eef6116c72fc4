"""A lock that was set after a backup holds after `site init --backup`, if a running node keeps it in its folder,
also one that joined after the backup. In the control it joined before."""

import os
import shutil

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "older")
    s.join("east", "h", "host")
    s.settle("east")
    s.run("site", "backup", "east", "newer")
    s.run("lock", "east:f@one", "--until", "30d")
    need((s.home / "h/node/locks.json").exists, 60, "h to keep the lock")

    s.stop("e1")
    shutil.rmtree(s.home / "e1/node")
    shutil.rmtree(s.home / "e1/data/catalog")
    backup = ["--force", "--backup", "newer" if control else "older", *s.lose_config()]
    s.run("site", "init", "east", *s.options("e1"), *backup, "--write-config", s.config)
    s.start("e1")
    need(lambda: s.status("east"), 60, "the restored catalog")
    until(lambda: s.run("show", "east:f")["snapshots"][0].get("locked_until"), 40, 1)
    is_gone, said = s.attempt("rm", "east:f", "--yes")
    return not is_gone, f"rm of the locked flock {'works' if is_gone else 'is refused'}: {said}"


main(trial)
