"""`move --when complete --max-pause --force` goes on without a dead host, and sends both hosts' writes before it stops the rest."""

import os

from cluster import cluster
from two_sites import attempt, get, launch_on_two_hosts, put
from verdict import CONTROL, conclude

BOUND_S = 8


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "10ms", "--link", "10mbit") as c:
        hosts = launch_on_two_hosts(c)
        # Either would take longer than the bound.
        written = {vm: os.urandom(12 << 20) for vm in "ab"}
        for vm, data in written.items():
            put(c, "east:shop", data, vm=vm)
        if not CONTROL:
            c.kill(next(n for n in c.nodes("east", "host") if n["name"] == hosts["a"]))
        flags = "--when", "complete", "--force", "--max-pause", f"{BOUND_S}s"
        job, error = attempt(c, "move", "east:shop", "west", *flags, timeout=300)
        if error:
            return False, f"the move failed: {error}"
        is_whole = all(get(c, "west:shop", len(it), vm=vm) == it for vm, it in written.items())
        return is_whole and job["downtime_s"] < BOUND_S, (
            f"the flock was down for {job['downtime_s']:.1f} s, and {'has' if is_whole else 'LACKS'} its writes"
        )


conclude(check)
