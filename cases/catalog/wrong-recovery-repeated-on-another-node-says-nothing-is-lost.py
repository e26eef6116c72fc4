"""A `site recover` that has dropped a confirmed snapshot and then failed does not say `lost_nothing: true` when repeated on another node.

Two voters of five are off while a snapshot is confirmed, and the other three are lost. The first try cannot replace `node.toml`.
The operator starts that node, and repeats the command on the second survivor. The control repeats it on the first."""

import os

from sites_by_hand import Sites, main
from verdict import enter_namespace, need, shell, until

LINKED, LOST, LEFT = "catalog,link,storage", ["e1", "e2", "e3"], ["e4", "e5"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def recover(name: str):
        return s.attempt("site", "recover", "--dir", s.home / name / "node", "--lost", *LOST)

    s.site("east", dict.fromkeys(LOST, LINKED) | dict.fromkeys(LEFT, "catalog,storage"))
    need(lambda: all(len(s.voters(it)) == 5 for it in LEFT), 60, "five voters")
    s.load("east", "first", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.stop(*LEFT)
    s.load("east", "second", {"vm": os.urandom(1 << 20)})
    s.stop(*LOST)
    s.start("e5")
    need(lambda: s.listens("e5"), 60, "e5")
    file = s.home / "e4/node/node.toml"
    shell("mount", "--bind", file, file)
    need(lambda: not recover("e4")[0], 0, "the first try to fail")
    shell("umount", file)
    s.start("e4")
    need(lambda: s.listens("e4"), 60, "e4")
    node = "e4" if control else "e5"
    if not (done := until(lambda: (it := recover(node))[0] and it, 60, 1)):
        return not control, f"the repeat is refused: {recover(node)[1]}"
    s.stop(node)
    s.nodes[node]["roles"] = LINKED
    s.list_urls("east")
    s.start(node)
    flocks = [it["name"] for it in need(lambda: s.run("ls", "east"), 90, "the site")["flocks"]]
    return "second" in flocks or not done[1]["lost_nothing"], f"the site has {flocks}; {done[1]}"


enter_namespace(own_network=False)
main(trial)
