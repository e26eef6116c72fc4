"""A drain waits for a dead node only while `status` says that chunks may be on it.

One node is drained and switched off before the backup. After a restore, another is drained.
The control has no restore.
"""

import os

from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": "catalog,link", **{f"s{n}": "storage" for n in range(1, 6)}})
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    sites.run("node", "drain", "east", "s5", "--wait")
    sites.stop("s5")
    sites.run("site", "backup", "east", sites.home / "backup")
    sites.stop("e1")
    if not control:
        sites.restore("e1", sites.home / "backup")
    sites.start("e1")
    need(lambda: len(sites.status("east")["problems"]) == 1, 90, "only s5 to be amiss")
    is_drained, answer = sites.attempt("node", "drain", "east", "s4", "--wait", timeout=60)
    status = sites.status("east")
    left = next(node for node in status["nodes"] if node["name"] == "s4")
    return is_drained, (
        f"the drain of s4: {answer}; it has {left['chunks']} chunks and {left['partitions']} "
        f"partitions; rebalancing {status['rebalancing']}; {status['problems']}"
    )


main(trial)
