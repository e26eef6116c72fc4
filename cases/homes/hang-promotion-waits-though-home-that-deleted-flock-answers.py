"""A promotion's job passes over a lost site that never had the flock, also if the old home, which answers, has deleted it."""

from chained_sites import chain, promotion_gets_done, spread
from sites_by_hand import main


def trial(s, control):  # In the control the old home keeps the flock.
    chain(s, "north", "east", "west")
    spread(s, "east", "west")
    s.stop("north1")
    s.run("stop", "east:shop")
    if not control:
        s.run("rm", "east:shop", "--yes")
    return promotion_gets_done(s, "west")


main(trial)
