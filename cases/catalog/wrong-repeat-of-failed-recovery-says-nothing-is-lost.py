"""A `site recover` that has dropped a confirmed snapshot and then failed does not say `lost_nothing: true` when repeated.

Of three voters, e3 is off while a snapshot is confirmed. The others are then lost, and with them the link role. The first try
cannot replace `node.toml` to give e3 that role. The operator mends that, and repeats it. The control has no such try."""

import os

from sites_by_hand import Sites, main
from verdict import enter_namespace, need, shell

LINKED = "catalog,link,storage"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": LINKED, "e2": LINKED, "e3": "catalog,storage"})
    need(lambda: len(s.voters("e3")) == 3, 60, "three voters")
    s.load("east", "first", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.stop("e3")
    s.load("east", "second", {"vm": os.urandom(1 << 20)})
    s.stop("e1", "e2")
    recover = "site", "recover", "--dir", s.home / "e3/node", "--lost", "e1", "e2"
    is_done, report = False, None
    if not control:
        file = s.home / "e3/node/node.toml"
        shell("mount", "--bind", file, file)
        is_done, report = s.attempt(*recover)
        shell("umount", file)
        print("the first try:", report)
    if not is_done:
        report = s.run(*recover)
    s.nodes["e3"]["roles"] = LINKED
    s.list_urls("east")
    s.start("e3")
    flocks = [it["name"] for it in need(lambda: s.run("ls", "east"), 90, "the site")["flocks"]]
    return (
        "second" in flocks or not report["lost_nothing"],
        f"the site has {flocks}, and the command said {report}",
    )


enter_namespace(own_network=False)
main(trial)
