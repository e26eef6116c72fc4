"""A promoted site goes on with the rules that it knew. They delete nothing that the old home's later rules kept.

The rules are widened while the link is cut, so only east knows. In the control nobody is promoted."""

from cluster import cluster
from two_sites import make, snapshots
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def scheduled(site: str) -> list[str]:
            return [name for name in snapshots(c, f"{site}:f") if name.startswith("auto-")]

        make(c, "f", 1)
        c.run("protect", "east:f", "west", "--every", "1s", "--keep-last", 2)
        need(lambda: c.run("show", "east:f")["protection"]["snapshot"], 60, "a copy", 0.2)
        c.dev("link", "cut")
        c.run("protect", "east:f", "--keep-last", 100)
        need(lambda: len(scheduled("east")) >= 8, 60, "a history at east", 0.5)
        kept = set(scheduled("east")[:5])
        if not CONTROL:
            c.run("promote", "west:f", "--force")
        c.dev("link", "heal")
        seen: set[str] = set()

        def has_copied_thrice() -> bool:
            shown = c.run("show", "east:f")
            if (CONTROL or shown["home"] == "west") and shown["protection"]:
                seen.add(shown["protection"]["snapshot"])
            return len(seen - {None}) >= 4

        need(has_copied_thrice, 120, "the copies to go on", 0.3)
        gone = kept - set(scheduled("east"))
        return not gone, f"{len(gone)} of east's {len(kept)} oldest snapshots went"


conclude(check)
