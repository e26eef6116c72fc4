"""A host that still runs the last release shows as down, but its VMs are not restarted elsewhere."""

import time

from cluster import binary
from last_release import last_release
from lost_hosts import AFTER_S, Served, await_nodes, found, restarts
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, stores="a", hosts="ab")
    flock = Served(s, "shop")
    s.program = binary()
    for node in s.nodes.keys() - {flock.host}:
        s.stop(node)
        s.start(node)
    need(lambda: sum(it["up"] for it in s.status("east")["nodes"]) == 2, 90, "the upgrade")
    s.run("site", "set", "east", "--restart-after", AFTER_S)
    time.sleep(3 * AFTER_S)
    s.run("site", "set", "east", "--restart-after", "10m")
    s.stop(flock.host)
    s.start(flock.host)
    await_nodes(s)
    return flock.has_stayed() and not restarts(s), f"the VM is on {flock.shown()['host']}"


main(trial, last_release())
