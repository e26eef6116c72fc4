# Expected to fail: see the README's known issues.
"""`site restore` names each snapshot that it drops, also if the backup has an older one of the same name.

The control gives the newer snapshot another name."""

import os

from sites_by_hand import main
from verdict import need


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage"})
    first, older, newer = ({"vm": os.urandom(1 << 20)} for _ in range(3))
    s.load("east", "f", first)
    s.load("east", "f", older, "golden", "--update")
    s.run("site", "backup", "east", "backup")
    s.run("rm", "east:f@golden", "--yes")
    name = "other" if control else "golden"
    s.load("east", "f", newer, name, "--update")

    s.stop("e1")
    named = s.restore("e1", s.home / "backup")["dropped"]["snapshots"]
    s.start("e1")
    is_older = need(lambda: s.export("east:f@golden"), 60, "an export") == older
    is_named = any(f"f@{name}" in it for it in named)
    return (
        is_named,
        f"the snapshots named as dropped are {named}; golden has the older bytes: {is_older}",
    )


main(trial)
