"""A restore that knows itself blind destroys nothing that the running site has confirmed, when the two meet.

Node c is off while three nodes join, and a and b are truly lost. The site runs on, and saves a snapshot. Meanwhile c is restored
behind a cut, which then heals. The restore may refuse. In the control c is started behind the cut without a restore."""

import os

from partitioned_sites import PartitionedSites, main
from verdict import need, until

ROLES = "catalog,link,storage"
NEW = ["n1", "n2", "n3"]


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.site("east", dict.fromkeys(["a", "b", "c"], ROLES))
    need(lambda: len(s.voters("c")) == 3, 60, "three voters")
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")
    s.stop("c")
    for name in NEW:
        need(lambda: s.token("east"), 60, "the catalog")
        s.join("east", name, ROLES)
    s.list_urls("east")
    for lost in "a", "b":
        need(lambda it=lost: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
        need(lambda it=lost: it not in s.voters("n1"), 90, "its seat to go")
        s.stop(lost)
    s.cut(["c"], NEW)
    words = "site", "restore", "backup.json", "--dir", s.home / "c/node", "--force"
    if not control and not (restored := s.attempt(*words, "--lost", "a", "b"))[0]:
        return True, f"the restore is refused: {restored[1]}"
    s.run("snapshot", "east:shop@two")
    s.start("c")
    need(lambda: s.listens("c"), 60, "c to start")
    s.heal()

    def is_gone() -> bool:
        shown = s.run("show", "east:shop", timeout=20)
        return "two" not in [it["name"] for it in shown["snapshots"]]

    if not until(is_gone, 60, 1):
        return True, "the snapshot is still listed, or the site has stopped"
    status = until(lambda: s.status("east"), 30) or {}
    return False, f"the saved snapshot is gone, and status says: {status.get('problems')}"


main(trial)
