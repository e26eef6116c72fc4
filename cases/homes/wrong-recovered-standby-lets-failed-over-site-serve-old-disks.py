"""A site that has been down serves no flock that its partner has taken.

East is lost, and west fails it over and confirms a write. West then loses two voters of three, and is recovered from a log that has
the failover. East returns behind a firewall that drops calls to its WAN port, and asks west which flocks it has taken.
The firewall only keeps west's own letter from winning the race.
In the control west has lost no voter."""

from failed_over import FAILOVER, copied, run_plan
from lost_voters import found_with_three_voters, overwrite, shut_wan_port
from partitioned_sites import ALL, PartitionedSites, jobs_end, main, put
from verdict import SetUpFailed, need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    found_with_three_voters(s, "west")
    s.run("site", "pair", "east", "west")
    copied(s, "shop")
    put(s, "east:shop", "before the loss")
    jobs_end(s, "east")
    s.stop("e1")
    if (report := run_plan(s, *FAILOVER))["state"] != "done":
        raise SetUpFailed(report["error"])
    put(s, "west:shop", "after the failover")
    if not control:
        s.stop("w2", "w3")
        s.recover("w1", lost=["w2", "w3"])
        for node in "w2", "w3":
            need(lambda it=node: s.run("node", "remove", "west", it, "--force"), 60, "a removal")
    if s.run("show", "west:shop")["home"] != "west":
        raise SetUpFailed("west has forgotten the failover")

    shut_wan_port(s, of="e1", to="w1")
    s.start("e1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if read := until(lambda: overwrite(s, "east"), 20):
        return False, (
            f"west has the flock, and east reads {read!r} and confirms writes. "
            f"East's problems: {s.status('east')['problems']}"
        )
    return True, "east does not serve the flock"


main(trial)
