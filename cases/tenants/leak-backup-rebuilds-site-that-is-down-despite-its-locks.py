"""A copy of a site's records makes no machine a node of it while it has a lock, even while its only link node is down.

In the control that node runs."""

import os

from impostors import rebuild
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"head": "catalog,link", **dict.fromkeys(["s1", "s2", "s3"], "storage")})
    s.records("east", "copy.json")
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    s.run("lock", "east:f@one", "--until", "30d")
    if not control:
        s.stop("head")
    s.describe("east", "stranger", "catalog,link")
    is_done, said = rebuild(s, "east", "stranger", "--lost", "head")
    return not is_done, f"`site init --backup` of a copy from before the snapshot says {said}"


main(trial)
