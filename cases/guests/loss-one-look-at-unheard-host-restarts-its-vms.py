"""A host that is at work, though the catalog's leader does not hear it, gets the whole of `--restart-after` from its
agent's death. So an agent that restarts there keeps its guests.

In the control the leader hears it."""

import time

from lost_hosts import PATIENCE_S, Served, await_down, await_nodes
from nbd import Disk
from partitioned_sites import PartitionedSites, main
from verdict import need

AFTER_S = 20


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.found("east", "s1", "catalog,link")
    for name in "s2", "s3":
        s.join("east", name, "catalog,storage")
    for name, role in ("h1", "host"), ("h2", "host"), ("l", "link"):
        s.join("east", name, role)
    s.list_urls("east")
    await_nodes(s)
    need(lambda: len(s.voters("s1")) == 3, PATIENCE_S, "three voters")
    flock = Served(s, "shop")
    # A stalled write would show that the host is not at work.
    old, flock.disk = flock.host, Disk(flock.uri)
    flock.writer.join()

    def set_time(after: str) -> None:
        need(lambda: s.run("site", "set", "east", "--restart-after", after), PATIENCE_S, after)

    # The link node that is left can never lead the catalog.
    s.stop("s1")
    set_time("1h")
    if not control:
        s.cut([old], ["s2", "s3"])
        await_down(s, old)
    time.sleep(AFTER_S + 2)
    s.stop(old)
    died = time.monotonic()
    set_time(f"{AFTER_S}s")
    if not flock.await_restart():
        return False, f"the VM is still on {old}"
    took = time.monotonic() - died
    return took > AFTER_S / 2, f"its VM was restarted {took:.1f} s after the agent's death"


main(trial)
