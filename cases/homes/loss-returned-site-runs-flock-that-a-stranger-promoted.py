"""A site that has been down waits for each site on its list, also for one that it was never paired with.

The flock is copied from east to west, and on to north. North promotes it while east is down and west is lost. East
returns, and the operator gives west up there. In the control east and north are paired."""

from chained_sites import chain, mesh, spread
from failed_over import confirms
from partitioned_sites import PartitionedSites, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    (mesh if control else chain)(s, "east", "west", "north")
    spread(s, "east", "west", "north")
    s.stop("east1", "west1")
    s.run("promote", "north:shop", "--force")
    s.run("launch", "north:shop", "--disks-only")

    s.start("east1")
    need(lambda: s.run("site", "unpair", "east", "west", "--force"), 60, "west to be given up")
    if until(lambda: confirms(s, "east"), 15, 0.5):
        return False, f"east confirms writes, and so does north: {confirms(s, 'north')}"
    if not control:
        if "`site pair east north`" not in str(problems := s.status("east")["problems"]):
            return False, f"east's status says {problems}"
        s.run("site", "unpair", "north", "west", "--force")
        s.run("site", "pair", "east", "north")
    is_fenced = until(lambda: s.run("show", "east:shop")["state"] == "copy", 60)
    return bool(is_fenced and confirms(s, "north")), f"east has given way: {bool(is_fenced)}"


main(trial)
