# Expected to fail: see the README's known issues.
"""A flock that was evacuated onwards, and failed back one step, is still taken home by the failback of the first step."""

from chained_sites import mesh
from failed_over import run_plan
from sites_by_hand import main


def trial(sites, control):  # The control leaves out the trip to north.
    mesh(sites, "east", "west", "north")
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("site", "evacuate", "east", "west")
    if not control:
        sites.run("site", "evacuate", "west", "north")
        sites.run("site", "failback", "north", "west")
    report = run_plan(sites, "site", "failback", "west", "east")
    home = sites.run("show", "west:shop")["home"]
    return (
        home == "east",
        f"the failback is {report['state']} with {len(report['flocks'])} flocks, and shop lives at {home}",
    )


main(trial)
