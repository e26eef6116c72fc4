# Expected to fail: see the README's known issues.
"""A failback leaves a flock that was promoted by hand, also if an evacuation had once moved it."""

from failed_over import copied, run_plan
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control it first goes to west by `move`.
    def promote(site, other):
        sites.run("promote", f"{site}:shop", "--force")
        sites.run("launch", f"{site}:shop", "--disks-only")
        need(lambda: sites.run("show", f"{other}:shop")["state"] == "copy", 60, "the fence")
        jobs_end(sites, site)

    sites.found_pair()
    copied(sites, "shop")
    if control:
        sites.run("job", "wait", sites.run("move", "east:shop", "west")["job"])
    else:
        sites.run("site", "evacuate", "east", "west")
    need(lambda: sites.run("copy", "west:shop", "east"), 60, "a copy at east")
    promote("east", "west")
    sites.run("copy", "east:shop", "west")
    promote("west", "east")
    report = run_plan(sites, "site", "failback", "west", "east")
    home = sites.run("show", "west:shop")["home"]
    return (
        home == "west",
        f"the failback took {[it['flock'] for it in report['flocks']]}, and shop lives at {home}",
    )


main(trial)
