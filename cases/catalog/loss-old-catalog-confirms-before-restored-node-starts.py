"""Once `site restore` has succeeded the old catalog confirms nothing, also if the other nodes were stopped, and start first.

The restore may be refused until they run. In the control they never stop."""

from sites_by_hand import main
from verdict import need, until

NODES = ["e1", "e2", "e3"]


def trial(s, control):
    def restore():
        return s.attempt("site", "restore", "backup.json", "--force", "--dir", s.home / "e1/node")

    def add(network):
        return s.run("network", "set", "east", network, "--bridge", network, timeout=10)

    s.site("east", dict.fromkeys(NODES, "catalog,link,storage"))
    s.run("site", "backup", "east", "backup.json")
    others = [] if control else NODES[1:]
    s.stop("e1", *others)
    worked, _ = restore()
    for name in others:
        s.start(name)
    need(lambda: worked or restore()[0], 60, "the restore")
    if until(lambda: add("old"), 20):
        return False, "the old catalog confirmed a change after the restore"
    s.start("e1")
    return bool(until(lambda: add("new"), 60)), "the old catalog confirmed nothing"


main(trial)
