"""A site whose only link node is lost takes another as docs/nodes.md says, and keeps its snapshots and its partner."""

import os
import shutil

from link_role import add_link_role
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control e2 has the link role from the start.
    others = dict.fromkeys(("e2", "e3", "e4"), "catalog,storage,host")
    others["e2"] += ",link" * control
    s.site("east", {"e1": "catalog,link,storage", **others})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    images = {"a": os.urandom(1 << 20)}
    s.load("east", "shop", images)
    s.stop("e1")
    shutil.rmtree(s.home / "e1")
    if not control:
        add_link_role(s, "e2")
    if not until(lambda: s.run("show", "east:shop"), 60):
        return False, f"the site does not answer: {s.log('e2')[-300:]}"
    s.run("node", "remove", "east", "e1", "--force")
    s.join("east", "e5", "catalog,storage")
    s.settle("east")
    copied, said = s.attempt("copy", "east:shop@one", "west")
    return copied and s.export("west:shop@one") == images, f"the copy to west: {copied or said}"


main(trial)
