"""A flock that has failed over to west and moved back since east's backup. North has heard only of the promotion."""

from chained_sites import chain, spread
from partitioned_sites import jobs_end
from verdict import until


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
