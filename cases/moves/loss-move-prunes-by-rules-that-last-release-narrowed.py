"""Rules that the last release narrowed delete nothing at a former standby, once a move or a promotion makes that the home.

In the control the sites begin on this release."""

from cluster import cluster
from two_sites import make, snapshots
from upgraded_cluster import begin_on_last_release, upgrade
from verdict import CONTROL, conclude, need

FLOCKS = "moved", "promoted"


def check():
    present = begin_on_last_release()
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def scheduled(flock: str) -> set[str]:
            return {name for name in snapshots(c, f"west:{flock}") if name.startswith("auto-")}

        def has_heard(flock: str) -> bool:
            return c.run("show", f"west:{flock}")["protection"] is None

        for flock in FLOCKS:
            make(c, flock, 1)
            c.run("protect", f"east:{flock}", "west", "--every", "1s", "--keep-last", 1000)
        need(lambda: all(len(scheduled(it)) >= 5 for it in FLOCKS), 120, "some copies", 0.5)
        for flock in FLOCKS:
            flags = ["--no-standby", "--yes"] * CONTROL
            c.run("protect", f"east:{flock}", "--every", "1s", "--keep-last", 2, *flags)
        need(lambda: all(map(has_heard, FLOCKS)), 120, "west to hear of the rules", 0.5)
        before = {flock: scheduled(flock) for flock in FLOCKS}
        need(lambda: all(len(it) >= 5 for it in before.values()), 0, "a history at west")
        upgrade(c, present)

        c.run("move", "east:moved", "west", "--keep-stopped")
        c.run("promote", "west:promoted", "--force")
        seen = {flock: scheduled(flock) for flock in FLOCKS}

        def have_pruned() -> bool:
            """Whether each schedule has deleted a snapshot that it made here."""
            now = {flock: scheduled(flock) for flock in FLOCKS}
            for flock in FLOCKS:
                seen[flock] |= now[flock]
            return all(seen[it] - before[it] - now[it] for it in FLOCKS)

        need(have_pruned, 180, "the schedules to go on", 0.3)
        gone = {flock: len(before[flock] - scheduled(flock)) for flock in FLOCKS}
        return not any(gone.values()), f"of west's {list(map(len, before.values()))} went {gone}"


conclude(check)
