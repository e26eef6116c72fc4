"""A flock that failed over and moved back since the backup runs at the restored site, whatever older news a third site has.

North heard of the promotion, and not of the move back. In the control a later copy has told it."""

from chained_sites import chain, spread
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import until


def trial(s, control):
    chain(s, "north", "east", "west")
    spread(s, "east", "west")
    s.run("site", "backup", "east", "backup.json")
    s.run("promote", "west:shop", "--force")
    jobs_end(s, "west")
    s.run("job", "wait", s.run("move", "west:shop", "east", "--disks-only")["job"])
    if control:
        s.run("copy", "east:shop@one", "north")
    s.stop("east1")
    s.restore("east1", "backup.json")
    s.start("east1")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 45, 1):
        return True, "east launches it"
    homes = {site: s.run("show", f"{site}:shop")["home"] for site in ("east", "west")}
    return False, f"each site names the other as its home: {homes}"


main(trial)
