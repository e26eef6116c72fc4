"""A fenced home's last writes outlast `prune`, also if their copy had crossed but the new home no longer had it.

West's catalog is restored to before that copy while east is down, so it promotes an older snapshot. In the control
the last snapshot is never copied."""

from chained_sites import chain, spread
from partitioned_sites import jobs_end, put, text_of
from sites_by_hand import Sites, main
from verdict import need

WORK = "flushed after the first copy"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def holders() -> list[str]:
        names = [
            f"{site}:shop@{it['name']}"
            for site in ("east", "west")
            for it in s.run("show", f"{site}:shop")["snapshots"]
        ]
        return [it for it in names if text_of(s.export(it)["vm"]) == WORK]

    chain(s, "east", "west")
    spread(s, "east", "west")
    s.run("site", "backup", "west", "backup.json")
    put(s, "east:shop", WORK)
    s.run("stop", "east:shop")
    s.run("snapshot", "east:shop@two")
    if not control:
        s.run("copy", "east:shop@two", "west")
        jobs_end(s, "east")
    s.stop("east1", "west1")
    s.restore("west1", s.home / "backup.json")
    s.start("west1")
    need(lambda: s.run("promote", "west:shop", "--force")["snapshot"] == "one", 60, "the promotion")
    s.run("launch", "west:shop", "--disks-only")

    s.start("east1")
    jobs_end(s, "west", 90)
    jobs_end(s, "east", 90)
    s.run("job", "wait", s.run("move", "west:shop", "east")["job"])
    before = need(holders, 0, "east's last writes")
    removed = s.run("prune", "east:shop", "--keep-daily", 7)["removed"]
    after = holders()
    return bool(
        after
    ), f"the last writes were in {before}; prune removed {removed}, and left {after}"


main(trial)
