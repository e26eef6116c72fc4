"""A flock that has failed over and come back since east's backup. North has heard only of the promotion."""

from itertools import pairwise

from chained_sites import mesh, spread
from partitioned_sites import jobs_end
from verdict import need, until


def fail_over_and_back(s) -> None:
    mesh(s, "north", "east", "west")
    spread(s, "east", "west")
    s.run("site", "backup", "east", "backup.json")
    s.run("promote", "west:shop", "--force")
    jobs_end(s, "west")
    s.run("job", "wait", s.run("move", "west:shop", "east", "--disks-only")["job"])


def runs_after_restore(s) -> tuple[bool, str]:
    s.stop("east1")
    s.restore("east1", "backup.json")
    s.start("east1")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 45, 1):
        return True, "east launches it"
    return (
        False,
        f"east does not launch it, and names {s.run('show', 'east:shop')['home']} as its home",
    )


def runs_after_promotion_back(s, control: bool, *route: str) -> tuple[bool, str]:
    """It was promoted at the first site of `route`, and moved along it.

    In the control north hears of both promotions."""
    away = route[-1]
    mesh(s, "north", "east", *route)
    spread(s, "east", *reversed(route))
    s.run("site", "backup", "east", "backup.json")
    s.run("promote", f"{route[0]}:shop", "--force")
    jobs_end(s, route[0])
    for source, to in pairwise(route):
        s.run("job", "wait", s.run("move", f"{source}:shop", to, "--disks-only")["job"])
    if not control:
        s.stop("north1")
    s.run("promote", "east:shop", "--force")
    need(lambda: s.run("show", f"{away}:shop")["state"] == "copy", 30, f"{away} to give way")
    if control:
        jobs_end(s, "east")
    s.stop("east1", "north1")
    s.start("north1")
    return runs_after_restore(s)
