"""A scheduled cut that failed because a host was away is made again once that is back, and not an interval later.

In the control no host is away."""

from cluster import cluster
from two_sites import block, exported, jobs, launch_on_two_hosts, put, snapshots
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link-nodes", 1, "--rtt", "10ms") as c:

        def failed():
            return [
                it for it in jobs(c, "east") if (it["kind"], it["step"]) == ("snapshot", "failed")
            ]

        away = launch_on_two_hosts(c)["b"]
        for vm in "ab":
            put(c, "east:shop", block(vm), vm=vm)
        if not CONTROL:
            c.kill(next(node for node in c.nodes("east", "host") if node["name"] == away))
        c.run("protect", "east:shop", "west", "--every", "24h")
        if not CONTROL:
            need(failed, 120, "the first cut to fail")
            c.dev("start", away)
        copies = until(lambda: snapshots(c, "west:shop"), 120)
        if not copies:
            return False, f"west has no copy, after {len(failed())} failed cuts"
        is_whole = all(exported(c, f"west:shop@{copies[0]}", vm)[:4096] == block(vm) for vm in "ab")
        return is_whole, f"west has {copies}, {'with' if is_whole else 'WITHOUT'} both writes"


conclude(check)
