"""An evacuation's dry run is not ready if the flocks fit the destination's quota one at a time, but not together."""

from failed_over import copied, run_plan
from sites_by_hand import Sites, main

EVACUATE = ("site", "evacuate", "east", "west")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # In the control they all fit.
    sites.found_pair()
    for number in range(4):
        copied(sites, f"shop{number}")
    sites.run("project", "set", "west", "default", "--cpus", 4 if control else 2)
    is_ready = sites.attempt(*EVACUATE, "--dry-run")[0]
    state = run_plan(sites, *EVACUATE)["state"]
    return is_ready == (state == "done"), f"ready: {is_ready}; the evacuation is {state}"


main(trial)
