"""A failover does not take a flock that runs at north, though the third site that it passed through was restored.

South has a copy, and is down while the flock moves from east through west to north. East is lost, and west is restored
from a backup that lacks the flock. North is up and paired with west. South fails east over. In the control west is not restored."""

from forgotten_passage import pass_unheard, stays_at_north
from passed_on_holes import restore
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    pass_unheard(sites)
    if not control:
        restore(sites, "west", "backup.json")
    sites.start("south1")
    sites.settle("south")
    return stays_at_north(sites, "south")


main(trial)
