# Expected to fail: see the README's known issues.
"""`site recover` reports `lost_nothing: true` only if every confirmed change is kept, also on a stopped node.

Of three voters, e3 is off while a snapshot is confirmed. Then e1 is lost, and e2 loses its disk. The command runs on
the stopped e3 before e2 is up again. The control starts e2 first."""

import os
import shutil

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", dict.fromkeys(["e1", "e2", "e3"], "catalog,link,storage"))
    need(lambda: len(s.voters("e3")) == 3, 60, "three voters")
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.stop("e3")
    s.run("snapshot", "east:f@two")
    s.stop("e1", "e2")
    shutil.rmtree(s.home / "e2/data")
    (s.home / "e2/data").mkdir()
    if control:
        s.start("e2")
        need(lambda: s.listens("e2"), 60, "e2 to listen")

    is_done, first = s.attempt("site", "recover", "--dir", s.home / "e3/node", "--lost", "e1")
    if not is_done or not first.get("lost_nothing"):
        return True, f"it claimed nothing untrue: {first}"

    def snapshots():
        return [it["name"] for it in s.run("ls", "east:f", timeout=3)["snapshots"]]

    for name in "e2", "e3":
        if s.exit_status(name) is not None:
            s.start(name)
    second = None
    if not (kept := until(snapshots, 5)):
        second = s.recover("e3", ["e1"])
        kept = need(snapshots, 60, "the catalog to serve")
    return "two" in kept, (
        f"it reported {first}; then the catalog served only after a second recovery, {second}, "
        f"and of the confirmed snapshots one and two it has {kept}"
    )


main(trial)
