"""A saved snapshot outlasts the loss of one node of two, as it does in any larger site.

Both nodes store data, and only the first has the catalog role. The second is restarting while the snapshot is confirmed, and the
first is then lost. The snapshot may be refused instead. In the control the second node runs."""

import os

from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "e2": "storage"})
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    if not control:
        s.stop("e2")
    is_saved, said = s.attempt("snapshot", "east:shop@two")
    if not is_saved:
        return not control, f"the snapshot is refused: {said}"
    if control:
        s.settle("east")
    s.stop("e1", "e2")
    report = s.recover("e2", ["e1"])
    s.nodes["e2"]["roles"] = "link,storage"
    s.list_urls("east")
    s.start("e2")
    names = [it["name"] for it in need(lambda: s.run("show", "east:shop"), 90, "it")["snapshots"]]
    return "two" in names, f"the flock has {names}; lost_nothing: {report['lost_nothing']}"


main(trial)
