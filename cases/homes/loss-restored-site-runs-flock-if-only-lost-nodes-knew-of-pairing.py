"""A flock that has moved away never launches at a restored site, though all nodes that knew of the pairing are lost.

The node that is left was off from before the pairing. In the control it goes off afterwards."""

from failed_over import served
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", dict.fromkeys(["a", "b", "c"], ALL))
    s.site("west", {"w1": ALL})
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    need(lambda: len(s.voters("c")) == 3, 60, "three voters")
    s.run("site", "backup", "east", "backup.json")
    if not control:
        s.stop("c")
    need(lambda: s.run("site", "pair", "east", "west"), 60, "the pairing")
    s.run("job", "wait", s.run("move", "east:shop", "west", "--disks-only")["job"])
    s.stop("a", "b", "c")
    s.restore("c", s.home / "backup.json", lost=["a", "b"])
    s.start("c")
    for lost in "a", "b":
        need(lambda it=lost: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
    until(lambda: s.run("launch", "east:shop", "--disks-only"), 20, 1)
    homes = [site for site in ("east", "west") if served(s, f"{site}:shop")]
    return homes == ["west"], f"the flock runs at {homes}"


main(trial)
