"""A restored standby does not fail over a flock that it has passed on, though its copy came from a third site.

South has a copy, and is down while the flock moves from east through west to north. East is lost, west unpairs north, and is
restored from a backup that lacks the flock. It gets south's copy, and fails east over. In the control north stays paired."""

from forgotten_passage import pass_unheard, stays_at_north
from passed_on_holes import restore
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    pass_unheard(sites)
    if not control:
        sites.run("site", "unpair", "west", "north")
    restore(sites, "west", "backup.json")
    sites.start("south1")
    sites.settle("south")
    sites.run("copy", "south:shop", "west")
    return stays_at_north(sites, "west")


main(trial)
