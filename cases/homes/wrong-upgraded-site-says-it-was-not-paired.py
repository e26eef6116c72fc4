"""Between the upgrade of one site and that of its partner, `status` does not say that the two were unpaired,
and that a flock may be running at both.

They have been paired from the start. In the control both were upgraded before the partner went down."""

from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import need


def before(s: Sites) -> None:
    s.found_pair()


def after(s: Sites, _: Facts) -> tuple[bool, str]:
    s.start("e1")

    def of_west() -> list[str]:
        return [it for it in s.status("east")["problems"] if "west" in it]

    problems = need(of_west, 90, "east to miss west")
    return not any("not paired" in it for it in problems), f"east says {problems}"


main(before, after)
