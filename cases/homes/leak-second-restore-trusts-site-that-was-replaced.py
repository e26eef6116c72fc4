"""A site that `site pair --replace` has replaced stays shut out, also if that was done between two restores.

East is restored to before it met west, is paired with a rebuilt west, and is restored again from a backup that has the old west.
The old west's machine then returns, and sends a flock. In the control the first restore is left out."""

import os
import shutil

from chained_sites import rebuild
from partitioned_sites import ALL
from passed_on_holes import restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"east1": ALL})
    s.site("west", {"west1": ALL})
    s.run("site", "backup", "east", "alone.json")
    s.run("site", "pair", "east", "west")
    s.load("west", "stale", {"vm": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "paired.json")
    (s.home / "old").mkdir()
    for file in s.config, *s.home.glob("*-ca.pem"):
        shutil.copy(file, s.home / "old")
    s.stop("west1")
    if not control:
        restore(s, "east", "alone.json")
    rebuild(s, "west")
    need(lambda: s.run("site", "pair", "east", "west", "--replace"), 60, "the pairing")
    s.stop("west2")
    restore(s, "east", "paired.json")
    s.start("west1")
    old = "--config", s.home / "old/admin.toml"
    need(lambda: s.run("ls", "west", *old), 60, "the old west")
    s.attempt("copy", "west:stale@one", "east", "--detach", *old)
    is_trusted = bool(until(lambda: s.run("show", "east:stale")["snapshots"], 30, 1))
    return not is_trusted, f"east took a flock from the west that was replaced: {is_trusted}"


main(trial)
