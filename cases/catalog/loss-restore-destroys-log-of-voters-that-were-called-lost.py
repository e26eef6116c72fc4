"""Voters that were falsely called lost save their log before they give it up, and restoring that brings their snapshot back.

Node c is restored behind a cut, while a and b confirm a flock. In the control they confirm none, and no fork is named."""

import re

from forked_site import IMAGES, OLD, config_for, confirm_more, forks, found, gc_waits, restore_c
from partitioned_sites import PartitionedSites, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    found(s)
    running, restored = config_for(s, *OLD), config_for(s, "c")
    s.cut(["c"], OLD)
    restore_c(s)
    if not control:
        confirm_more(s, running)
    s.start("c")
    need(lambda: s.run("ls", "east", *restored), 60, "the restored catalog")
    s.heal()
    need(lambda: len(s.voters("c")) == 3, 90, "the old voters to take the restored catalog")
    s.settle("east")
    if control:
        return not forks(s, []) and s.attempt("gc", "east")[0], "nothing waits"
    if not (named := until(lambda: forks(s, []), 30, 1)) or not gc_waits(s, []):
        return False, f"nothing keeps the flock's data: {s.status('east')['problems']}"
    node, file = re.search(r"forked: (\S+) had .* `site restore (\S+)", named[0]).groups()
    s.restart_restored(node, file)
    is_back = until(lambda: s.export("east:later@one") == IMAGES, 60, 1)
    s.run("gc", "east")
    is_kept = is_back and s.export("east:later@one") == IMAGES
    return bool(is_kept) and not forks(s, []), f"the snapshot is back: {is_kept}"


main(trial)
