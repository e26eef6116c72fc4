# Expected to fail: see the README's known issues.
"""A lock that was set after the backup holds as soon as a site that `site init --backup` rebuilt takes commands.

The storage nodes run throughout and remember the lock. The control sets it before the backup."""

import os

from sites_by_hand import main
from verdict import need, until

STORES = ["s1", "s2", "s3"]


def trial(s, control):
    s.site("east", {"head": "catalog,link", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {"vm": os.urandom(1 << 20)}, "audit")
    s.load("east", "f", {"vm": os.urandom(1 << 20)}, "two", "--update")
    steps = [["site", "backup", "east", "backup"], ["lock", "east:f@audit", "--until", "30d"]]
    for words in reversed(steps) if control else steps:
        s.run(*words)
    need(lambda: all((s.home / it / "node/locks.json").exists() for it in STORES), 30, "the lock")

    s.stop("head")
    s.describe("east", "new", "catalog,link")
    rebuild = ["--backup", "backup", "--lost", "head", "--force", *s.lose_config()]
    s.run("site", "init", "east", *s.options("new"), "--write-config", s.config, *rebuild)
    s.start("new")
    token = need(lambda: s.token("east"), 60, "the rebuilt catalog")
    is_deleted, said = s.attempt("rm", "east:f@audit", "--yes", timeout=30)

    for name in STORES:
        s.stop(name), s.rejoin(name, token), s.start(name)
    until(lambda: s.run("verify", "east:f@two")["ok"], 30)
    left = [it["name"] for it in need(lambda: s.run("ls", "east:f"), 60, "a list")["snapshots"]]
    return (
        "audit" in left,
        f"rm of the locked snapshot worked: {is_deleted} ({said}); left are {left}",
    )


main(trial)
