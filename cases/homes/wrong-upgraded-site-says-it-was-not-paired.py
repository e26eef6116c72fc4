"""Between the upgrade of one site and that of its partner, `status` does not say that the two were unpaired,
and that a flock may be running at both.

They have been paired from the start. In the control both were upgraded before the partner went down."""

from cluster import binary
from last_release import last_release
from sites_by_hand import Sites, main
from upgraded_sites import upgrade
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    if control:
        upgrade(s)
        s.settle("east")
        s.stop("w1")
    s.stop("e1")
    s.program = binary()
    s.start("e1")

    def of_west() -> list[str]:
        return [it for it in s.status("east")["problems"] if "west" in it]

    problems = need(of_west, 90, "east to miss west")
    return not any("not paired" in it for it in problems), f"east says {problems}"


main(trial, last_release())
