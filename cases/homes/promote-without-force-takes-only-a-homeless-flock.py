"""A plain `promote` is refused while a flock has a home or a site is silent, and takes one that a restore has left with none.

In the control the flock is deleted at its home instead."""

from chained_sites import mesh, spread
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import until


def trial(s, control):
    def refusal() -> str:
        is_done, said = s.attempt("promote", "east:shop", timeout=20)
        return "" if is_done else said

    mesh(s, "east", "west", "north")
    spread(s, "east", "north")
    s.run("site", "backup", "west", "backup.json")
    put(s, "east:shop", "as it left")
    s.run("job", "wait", s.run("move", "east:shop", "west")["job"])
    jobs_end(s, "west")
    if "lives at site west" not in (said := refusal()):
        return False, f"while west runs the flock, `promote` says: {said}"

    s.stop("north1")
    if control:
        s.run("stop", "west:shop"), s.run("rm", "west:shop", "--yes")
    else:
        s.stop("west1"), s.restore("west1", "backup.json"), s.start("west1")
    if "site unpair east north --force" not in (said := refusal()):
        return False, f"while north is down, `promote` says: {said}"
    s.start("north1")
    if not until(lambda: s.run("promote", "east:shop"), 60, 1):
        return False, f"the flock has no home, and `promote` says: {refusal()}"
    s.run("launch", "east:shop", "--disks-only")
    jobs_end(s, "east")
    seen = get(s, "east:shop"), s.attempt("promote", "north:shop")[0]
    return seen == ("as it left", False), f"what east reads, and whether north promotes too: {seen}"


main(trial)
