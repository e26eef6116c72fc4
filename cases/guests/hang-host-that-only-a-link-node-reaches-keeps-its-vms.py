"""A host that reaches only the link node, and whose agent has restarted, can serve nothing. Its VM is restarted elsewhere."""

from lost_hosts import AFTER_S, PATIENCE_S, Served, await_nodes
from partitioned_sites import PartitionedSites, main
from verdict import need


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.found("east", "s1", "catalog,link")
    for name in "s2", "s3":
        s.join("east", name, "catalog,storage")
    for name in "h1", "h2":
        s.join("east", name, "host")
    s.join("east", "l", "link")
    s.list_urls("east")
    await_nodes(s)
    need(lambda: len(s.voters("s1")) == 3, PATIENCE_S, "three voters")
    flock = Served(s, "shop")
    old = flock.host

    # The link node that is left has no journal, and can never lead the catalog.
    s.stop("s1", old)
    s.cut([old], ["s2", "s3"])
    s.start(old)
    need(lambda: s.listens(old), PATIENCE_S, "the new agent")
    setting = "site", "set", "east", "--restart-after", f"{AFTER_S}s"
    need(lambda: s.attempt(*setting)[0], PATIENCE_S, "the setting")
    if not flock.await_restart():
        return False, f"the VM is still on {old}"
    lost = flock.lost_writes()
    return not lost, f"it went to {flock.host}, and lost the writes {lost}"


main(trial)
