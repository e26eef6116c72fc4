# Expected to fail: see the README's known issues.
"""A site with a copy goes on hearing of the flock after it has moved between two others, and can fail it over from its new home."""

from chained_sites import mesh
from failed_over import run_plan
from sites_by_hand import main
from verdict import until


def trial(sites, control):  # In the control the copy is made after the move.
    mesh(sites, "east", "west", "north")
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    if not control:
        sites.run("copy", "east:shop", "north")
    sites.run("site", "evacuate", "east", "west")
    if control:
        sites.run("copy", "west:shop", "north")
    sites.run("stop", "west:shop")
    until(lambda: not sites.run("show", "north:shop")["at_home"]["running"], 30, 0.5)
    view = sites.run("show", "north:shop")
    sites.stop("west1", "east1")
    report = run_plan(sites, "site", "failover", "west", "north", "--force", "--even-if-up")
    taken = [it["flock"] for it in report["flocks"]]
    return not view["at_home"]["running"] and taken == ["shop"], (
        f"shop is stopped at west; north says home {view['home']}, running {view['at_home']['running']}, "
        f"and its failover of west is {report['state']} with {taken}"
    )


main(trial)
