"""An operator who keeps the restored side of a fork joins the other's nodes to it. Their log is saved, and collection waits.

`gc --dismiss-forks` ends the wait. In the control the newer nodes have confirmed no flock, so nothing waits."""

import re
from pathlib import Path

from forked_site import NEW, config_for, confirm_more, forks, found, gc_waits, outgrow, restore_c
from partitioned_sites import PartitionedSites, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    found(s, "catalog,link")
    outgrow(s)
    running, restored = config_for(s, *NEW), config_for(s, "c")
    s.cut(["c"], NEW)
    restore_c(s)
    if not control:
        confirm_more(s, running)
    s.start("c")
    s.heal()
    need(lambda: forks(s, restored), 60, "the fork to be named", 1)
    s.stop(*NEW)
    s.config.write_text(restored[1].read_text())
    for name in NEW:
        s.rejoin(name), s.start(name)
    for name in "a", "b":
        need(lambda it=name: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
    need(lambda: len(s.voters("c")) == 3, 90, "the newer nodes to follow")
    need(lambda: not any("follows" in it for it in forks(s, restored)), 60, "one history", 1)
    if control:
        s.settle("east")
        return s.attempt("gc", "east")[0], f"problems: {s.status('east')['problems']}"
    if not (named := until(lambda: forks(s, restored), 30, 1)):
        return False, "no saved log is named"
    file = Path(re.search(r"site restore (\S+)", named[0])[1])
    if "default/later" not in named[0] or "default/later" not in file.read_text():
        return False, f"the saved log lacks the flock: {named[0]}"
    s.settle("east")
    waits = gc_waits(s, restored)
    s.run("gc", "east", "--dismiss-forks")
    is_over = not forks(s, restored) and file.exists()
    return waits and is_over, f"gc waited: {waits}; the dismissal ended it: {is_over}"


main(trial)
