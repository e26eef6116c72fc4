"""Each `restore --vm` of a running flock makes one snapshot, and one that a quota refuses makes none.

Twelve VMs are restored side by side, under a quota with room for twelve snapshots. The control
restores them in turn.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from two_sites import attempt, make, snapshots
from verdict import CONTROL, conclude

VMS = [f"v{number}" for number in range(12)]


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 2) as c:
        make(c, mib=1, vms=["a", *VMS])
        c.run("launch", "east:shop", "--vm", "a", "--disks-only")
        c.run("project", "set", "east", "default", "--snapshots", 1 + len(VMS))
        with ThreadPoolExecutor(1 if CONTROL else len(VMS)) as pool:
            ends = list(
                pool.map(lambda vm: attempt(c, "restore", "east:shop@base", "--vm", vm), VMS)
            )
        named = {reply["saved_as"] for reply, _ in ends if reply}
        unnamed = set(snapshots(c, "east:shop")) - named - {"base"}
        refused = sum("quota" in (error or "") for _, error in ends)
        return not (refused or unnamed), (
            f"the quota refused {refused} of {len(VMS)} restores, "
            f"and {len(unnamed)} snapshots are left that no command named"
        )


conclude(check)
