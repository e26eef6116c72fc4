# Takes 3 minutes
"""A `site recover` that is cut off at its last step can be repeated. The site then serves, and what was dropped is not denied.

Of three voters, e3 is off while a snapshot is confirmed, and the others are then lost. The first try cannot replace
one file in the node's folder, which leaves what a kill at that moment would. The control has no such try."""

import os

from sites_by_hand import Sites, main
from verdict import enter_namespace, need, shell, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", dict.fromkeys(["e1", "e2", "e3"], "catalog,link,storage"))
    need(lambda: len(s.voters("e3")) == 3, 60, "three voters")
    s.load("east", "first", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.stop("e3")
    s.load("east", "second", {"vm": os.urandom(1 << 20)})
    s.stop("e1", "e2")
    recover = "site", "recover", "--dir", s.home / "e3/node", "--lost", "e1", "e2"
    is_done, report = False, None
    if not control:
        file = s.home / "e3/node/catalog-nodes.json"
        shell("mount", "--bind", file, file)
        is_done, report = s.attempt(*recover)
        shell("umount", file)
        print("the first try:", report)
    if not is_done:
        report = s.run(*recover)
    s.start("e3")
    if not (listed := until(lambda: s.run("ls", "east"), 60)):
        again = s.attempt(*recover, timeout=200)[1]
        return False, f"it said {report}, and the site does not serve; a third try says: {again}"
    flocks = [it["name"] for it in listed["flocks"]]
    return (
        "second" in flocks or not report["lost_nothing"],
        f"the site has {flocks}, and the command said {report}",
    )


enter_namespace(own_network=False)
main(trial)
