"""If one voter's file is damaged, another is on an old disk and the third lags, the site does not go on as if nothing was lost.

It waits, and serves again once the latest disk is back. In the control the second keeps its disk."""

import shutil

from sites_by_hand import main
from unreadable_catalog import VOTERS, Voters
from verdict import until


def trial(s, control):
    voters = Voters(s)
    folder, old, latest = voters.folder("c2"), s.home / "old", s.home / "latest"
    s.stop("c2")
    shutil.copytree(folder, old)
    s.start("c2")
    s.settle("east")
    s.stop("c1")
    voters.load("late")
    s.stop("c0", "c2")
    with open(voters.folder("c0") / "catalog.redb", "r+b") as file:
        file.write(b"Z" * 4096)
    if not control:
        folder.rename(latest), old.rename(folder)
    for name in VOTERS:
        s.start(name)
    if not control:
        if listed := until(lambda: s.run("ls", "east", timeout=5), 10):
            return False, f"the site lists {[it['name'] for it in listed['flocks']]}"
        s.stop("c2")
        shutil.rmtree(folder), latest.rename(folder)
        s.start("c2")
    return voters.verdict("late")


main(trial)
