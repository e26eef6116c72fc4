# Expected to fail: see the README's known issues.
"""A failover that brings a flock home counts as its failback, also if the evacuation's destination was lost at the hand-over."""

from failed_over import run_plan
from held_hand_over import found_source, hand_over_to_paused_west, launch_shop
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control west is lost only once the evacuation is done.
    found_source(sites)
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    job = sites.run("site", "evacuate", "east", "west", "--detach")["job"]
    need((sites.home / "asked").exists, 30, "the shutdown")
    if control:
        (sites.home / "off").touch()
        sites.run("job", "wait", job)
    else:
        hand_over_to_paused_west(sites)
    sites.stop("w1")
    sites.run("site", "failover", "west", "east", "--force", "--even-if-up")
    sites.start("w1")
    sites.settle("west")
    jobs_end(sites, "east", 90), jobs_end(sites, "west", 90)

    sites.run("site", "evacuate", "east", "west")
    report = run_plan(sites, "site", "failback", "west", "east")
    home = sites.run("show", "east:shop")["home"]
    return home == "east", (
        f"after the next evacuation, the failback is {report['state']} with {len(report['flocks'])} flocks, "
        f"and shop lives at {home}"
    )


main(trial)
