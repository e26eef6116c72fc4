# Takes 2 minutes
"""A restored site checks its snapshots though a node has dropped its storage role since the backup.

It was drained, removed and joined again, as `node join` advises. In the control it is off afterwards.
"""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    stores = dict.fromkeys(["s1", "s2", "s3"], "storage")
    sites.site("east", {"e1": "catalog,link", "h1": "storage,host", **stores})
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    sites.run("site", "backup", "east", sites.home / "backup")
    sites.run("node", "drain", "east", "h1", "--wait")
    sites.run("node", "remove", "east", "h1")
    need(lambda: sites.exit_status("h1"), 60, "h1 to exit")
    sites.nodes["h1"]["roles"] = "host"
    sites.rejoin("h1")
    sites.start("h1")
    sites.settle("east")
    if control:
        sites.stop("h1")
    sites.stop("e1")
    sites.restore("e1", sites.home / "backup")
    sites.start("e1")
    need(lambda: sites.status("east"), 60, "the restored catalog")
    is_checked = bool(until(lambda: sites.status("east")["state"] != "at_risk", 60, pause=1))
    is_read, answer = sites.attempt("verify", "east:shop@one", timeout=60)
    status = sites.status("east")
    return is_checked and is_read, f"verify: {answer}; {status['state']}: {status['problems']}"


main(trial)
