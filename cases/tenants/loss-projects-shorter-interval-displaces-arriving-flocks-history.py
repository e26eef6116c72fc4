"""A project's schedule deletes none of an arriving flock's snapshots sooner than the flock's own would have.

Both projects keep the last four. East's takes one a day and west's one a second, so after a move west's displaces four
days in four seconds. Nobody was asked about this flock. In the control west's keeps three, and the history is spared."""

from cluster import cluster
from two_sites import make, snapshots
from verdict import CONTROL, conclude, need

KEPT = 4


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def held(site: str) -> set[str]:
            return {it for it in snapshots(c, f"{site}:shop") if it.startswith("auto-")}

        def await_copy(known: set[str], site: str) -> None:
            need(lambda: held(site) - known, 60, f"a new copy at {site}")

        make(c, mib=1)
        for hours in range(24, 24 + KEPT):  # Each new interval brings a snapshot.
            known, rules = held("west"), ("--every", f"{hours}h", "--keep-last", KEPT)
            c.run("project", "set", "east", "default", "--protect", "west", *rules)
            await_copy(known, "west")
        rules = "--every", "1s", "--keep-last", KEPT - CONTROL
        c.run("project", "set", "west", "default", "--protect", "east", *rules)
        history = held("east") & held("west")
        need(lambda: len(history) == KEPT, 0, "a history at both sites")

        c.run("move", "east:shop", "west", "--disks-only")
        for _ in range(KEPT + 2):
            await_copy(held("east"), "east")
        left = len(history & (held("east") | held("west")))
        return left >= KEPT - 1, f"of {KEPT} daily snapshots, {left} are left at either site"


conclude(check)
