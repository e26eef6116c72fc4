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


def lock_outlasts_rebuild(s: Sites, backup: str) -> tuple[bool, str]:
    s.stop("e1")
    shutil.rmtree(s.home / "e1/node")
    shutil.rmtree(s.home / "e1/data/catalog")
    words = ["--force", "--backup", backup, *s.lose_config()]
    s.run("site", "init", "east", *s.options("e1"), *words, "--write-config", s.config)
    s.start("e1")
    need(lambda: s.status("east"), 60, "the restored catalog")
    until(lambda: s.run("show", "east:f")["snapshots"][0].get("locked_until"), 60, 1)
    is_gone, said = s.attempt("rm", "east:f", "--yes")
    return not is_gone, f"rm of the locked flock {'works' if is_gone else 'is refused'}: {said}"
