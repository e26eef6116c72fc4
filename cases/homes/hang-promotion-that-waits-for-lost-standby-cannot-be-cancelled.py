"""A `promote` job waits for a third site that holds a copy, since that may have been promoted too, until that is unpaired.

It is still fenced when it returns. In the control it is never down."""

from chained_sites import mesh, promotion, spread
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    mesh(s, "north", "east", "west")
    spread(s, "east", "west")
    s.run("copy", "east:shop@one", "north")
    jobs_end(s, "east")
    s.stop("east1")
    s.run("promote", "north:shop", "--force")
    s.run("promote", "west:shop", "--force")
    job = promotion(s, "west")["job"]
    if s.attempt("job", "cancel", job)[0]:
        return False, "the job was given up before any site had been told"
    if not control:
        s.stop("north1")
    s.start("east1")
    need(lambda: s.run("show", "east:shop")["state"] == "copy", 60, "east to be fenced")
    if bool(until(lambda: promotion(s, "west")["ended"], 20, 1)) != control:
        return False, f"the job is {promotion(s, 'west')['state']}"
    if not control:
        s.run("site", "unpair", "west", "north", "--force")
    until(lambda: promotion(s, "west")["ended"], 30, 1)
    state = promotion(s, "west")["state"]
    if not control:
        s.start("north1")
    is_told = until(lambda: s.run("show", "north:shop")["home"] == "west", 60)
    is_right = state == "done" and bool(is_told)
    return is_right, f"the job is {state}; north gives way: {is_told}"


main(trial)
