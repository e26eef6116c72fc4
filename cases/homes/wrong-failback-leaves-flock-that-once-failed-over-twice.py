"""A failback returns an evacuated flock, also one that had earlier been failed over, and failed over home again."""

from failed_over import FAILOVER, copied, run_plan
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # The control fails it back at first.
    sites.found_pair()
    copied(sites, "shop")
    run_plan(sites, *FAILOVER, "--even-if-up")
    need(lambda: sites.run("copy", "west:shop", "east"), 60, "a copy at the old home")
    if control:
        run_plan(sites, "site", "failback", "west", "east")
    else:
        run_plan(sites, "site", "failover", "west", "east", "--force", "--even-if-up")
    need(lambda: sites.run("show", "west:shop")["home"] == "east", 60, "the flock to be home")
    sites.run("site", "evacuate", "east", "west")
    state = run_plan(sites, "site", "failback", "west", "east")["state"]
    home = sites.run("show", "east:shop")["home"]
    return home == "east", f"the failback is {state}, and the flock lives at {home}"


main(trial)
