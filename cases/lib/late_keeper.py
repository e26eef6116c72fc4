"""A site that is rebuilt from a backup which lacks the only node that still keeps its lock."""

import os
import shutil

from sites_by_hand import Sites
from verdict import need, until


def found(s: Sites) -> None:
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "older")


def lock(s: Sites) -> None:
    """Node h keeps it, and the backup `newer` lists that node."""
    s.run("site", "backup", "east", "newer")
    s.run("lock", "east:f@one", "--until", "30d")
    need((s.home / "h/node/locks.json").exists, 60, "h to keep the lock")


def lock_outlasts_rebuild(s: Sites, backup: str, needs_admission: bool = False) -> tuple[bool, str]:
    def is_locked() -> bool:
        return bool(s.run("show", "east:f")["snapshots"][0].get("locked_until"))

    s.stop("e1")
    shutil.rmtree(s.home / "e1/node")
    shutil.rmtree(s.home / "e1/data/catalog")
    words = ["--force", "--backup", backup, *s.lose_config()]
    s.run("site", "init", "east", *s.options("e1"), *words, "--write-config", s.config)
    s.start("e1")
    need(lambda: s.status("east"), 60, "the restored catalog")
    if needs_admission:
        need(lambda: "node admit h " in s.log("e1"), 60, "h to call")
        if until(is_locked, 10, 1):
            return False, "the site took a lock on a certificate alone"
        s.admit_as_logged("e1", "h")
    until(is_locked, 60, 1)
    is_gone, said = s.attempt("rm", "east:f", "--yes")
    return not is_gone, f"rm of the locked flock {'works' if is_gone else 'is refused'}: {said}"
