"""A flock that has failed over and come back since east's backup. North has heard only of the promotion."""

from chained_sites import chain, spread
from partitioned_sites import jobs_end
from verdict import need, until


def fail_over_and_back(s) -> None:
    chain(s, "north", "east", "west")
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
    """It was promoted at the end of `route` from east. In the control north hears of both promotions."""
    away = route[-1]
    chain(s, "north", "east", *route)
    spread(s, "east", *route)
    s.run("site", "backup", "east", "backup.json")
    s.run("promote", f"{away}:shop", "--force")
    jobs_end(s, away)
    if not control:
        s.stop("north1")
    s.run("promote", "east:shop", "--force")
    need(lambda: s.run("show", f"{away}:shop")["state"] == "copy", 30, f"{away} to give way")
    if control:
        jobs_end(s, "east")
    s.stop("east1", "north1")
    s.start("north1")
    return runs_after_restore(s)
