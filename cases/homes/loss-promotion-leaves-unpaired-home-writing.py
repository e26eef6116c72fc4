"""A promotion fences a home that is not paired with the promoted site, if a site between them holds the flock.

In the control the two are paired."""

from chained_sites import chain, mesh, spread
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def state() -> str:
        return s.run("show", "east:shop")["state"]

    (mesh if control else chain)(s, "east", "west", "north")
    spread(s, "east", "west", "north")
    s.run("promote", "north:shop", "--force")
    s.run("launch", "north:shop", "--disks-only")
    until(lambda: state() == "copy", 30)
    return state() == "copy", f"north runs the flock, and at east it is {state()}"


main(trial)
