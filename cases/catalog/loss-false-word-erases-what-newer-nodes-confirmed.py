"""Nodes that a blind restore missed refuse its epoch, both sides name the fork, and the operator's choice ends it.

Node c is restored with `--complete`, though three nodes have joined without it and still run the site. The cut heals, and the
newer nodes restart. The operator then keeps their side. In the control c is started without a restore."""

import shutil

from forked_site import (
    IMAGES,
    NEW,
    config_for,
    confirm_more,
    forks,
    found,
    gc_waits,
    outgrow,
    restore_c,
)
from partitioned_sites import PartitionedSites, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def keeps_it() -> bool:
        return bool(until(lambda: s.token("east") and s.export("east:later@one") == IMAGES, 60, 1))

    found(s, "catalog,link")
    outgrow(s)
    running, restored = config_for(s, *NEW), config_for(s, "c")
    s.config.write_text(running[1].read_text())
    s.cut(["c"], NEW)
    if not control:
        restore_c(s)
    confirm_more(s, running)
    s.start("c")
    need(lambda: s.listens("c"), 60, "c to start")
    s.heal()
    if control:
        named = until(lambda: forks(s, running), 20, 1)
        return keeps_it() and not named, f"forks: {named}"
    for side in running, restored:
        if not until(lambda it=side: forks(s, it), 60, 1) or not gc_waits(s, side):
            return False, f"no fork is named: {s.attempt('status', 'east', *side)[1]!s:.400}"
    s.stop(*NEW)
    for name in NEW:
        s.start(name)
    if not keeps_it():
        return False, "the running site has lost its snapshot, or has stopped"

    s.stop("c")
    s.run("node", "remove", "east", "c", "--force")
    shutil.rmtree(s.home / "c/node"), shutil.rmtree(s.home / "c/data")
    s.rejoin("c"), s.start("c")
    s.settle("east")
    s.run("gc", "east")
    return keeps_it() and not forks(s, running), f"after the choice: {s.status('east')['problems']}"


main(trial)
