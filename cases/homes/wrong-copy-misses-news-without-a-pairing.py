"""A copy learns what became of its flock while its site was unpaired, and so does a copy of that copy.

A promotion there then goes on with the home's last schedule, which has no standby. The control unpairs nothing."""

from chained_sites import chain, spread
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def misled() -> list[str]:
        sites = "west", "north"
        return [it for it in sites if s.run("show", f"{it}:shop")["at_home"]["running"]]

    chain(s, "east", "west", "north")
    spread(s, "east", "west", "north")
    if not control:
        need(lambda: s.run("site", "unpair", "east", "west"), 30, "the unpairing")
    s.run("protect", "east:shop", "--every", "1h", "--keep-last", 77)
    s.run("stop", "east:shop")
    s.run("site", "pair", "east", "west")
    if not until(lambda: not misled(), 30):
        return False, f"{misled()} say that the stopped flock runs"
    s.stop("east1", "west1")
    s.run("promote", "north:shop", "--force")
    rule = s.run("show", "north:shop")["protection"] or {}
    is_right = (rule.get("site"), rule.get("keep", {}).get("last")) == ("north", 77)
    return is_right, f"the promoted flock's schedule is {rule}"


main(trial)
