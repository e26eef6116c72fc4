"""Three of five voters that reach each other elect a leader, also while the old one still reaches one of them.

One voter is dead, and the leader loses its routes to two more. In the control it loses them to all three. Needs root."""

import re
import time

from partitioned_sites import main
from verdict import need, until

VOTERS = ["c1", "c2", "c3", "c4", "c5"]
PATIENCE = 45


def trial(s, control):
    def leader():
        def times(name):
            return re.findall(r"(?m)^(\S+) .*leading the catalog", s.log(name))

        return max((at, name) for name in VOTERS for at in times(name))[1]

    nodes = {"c1": "catalog,storage,link", **dict.fromkeys(VOTERS[1:], "storage"), "h": "link,host"}
    s.site("east", nodes)
    need(lambda: s.voters("h") == VOTERS, 60, "five voters")
    s.load("east", "shop", {"a": bytes(1 << 20)})
    while leader() == "c1":  # So that no link node is at fault.
        s.stop("c1")
        need(lambda: leader() != "c1", 30, "another leader")
        s.start("c1")
        s.settle("east")

    old = leader()
    dead, *far = [name for name in VOTERS if name not in (old, "c1")]
    s.stop(dead)
    s.run("snapshot", "east:shop@before")
    need(lambda: leader() == old, 0, "the leader to stay")
    s.cut([old], far + ["c1"] * control)
    began, replies = time.time(), []

    def saves():
        replies.append(s.attempt("snapshot", f"east:shop@s{len(replies)}", timeout=60))
        return replies[-1][0]

    saved = until(saves, PATIENCE)
    took, leads = time.time() - began, leader()
    s.heal()
    return bool(saved), (
        f"with {dead} dead and {old} cut from {far}, after {took:.0f} s {leads} leads and a snapshot "
        f"{'works' if saved else f'fails: {replies[-1][1]}'}; once healed it works: {bool(until(saves, 30))}"
    )


main(trial)
