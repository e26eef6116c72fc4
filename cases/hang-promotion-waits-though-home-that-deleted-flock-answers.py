# Expected to fail: see the known issues in the README.
"""A promotion's job passes over a lost site that never had the flock, also if the old home, which answers, has deleted it."""

from chained_sites import chain, promotion, spread
from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control the old home keeps the flock.
    chain(s, "north", "east", "west")
    spread(s, "east", "west")
    s.stop("north1")
    s.run("stop", "east:shop")
    if not control:
        s.run("rm", "east:shop", "--yes")
    s.run("promote", "west:shop", "--force")
    until(lambda: promotion(s, "west")["ended"], 30)
    job = promotion(s, "west")
    return job["state"] == "done", f"the job is {job['state']}: {job['error']}"


main(trial)
