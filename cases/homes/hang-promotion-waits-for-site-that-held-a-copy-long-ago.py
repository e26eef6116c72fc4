"""A promotion's job passes over a lost site that has no copy, also if the flock was once deleted at its home.

North deleted its copy, and answered an earlier promotion. In the control east deletes only the snapshot."""

from chained_sites import chain, promotion_gets_done, spread
from sites_by_hand import main
from verdict import need


def trial(s, control):
    chain(s, "north", "east", "west", "south")
    s.run("site", "pair", "east", "south")
    spread(s, "east", "west", "south")
    s.run("copy", "east:shop@one", "north")
    s.run("stop", "east:shop")
    s.run("rm", "east:shop@one" if control else "east:shop", "--yes")
    s.run("rm", "north:shop", "--yes")
    need(lambda: promotion_gets_done(s, "west")[0], 0, "the first promotion")
    s.stop("north1")
    return promotion_gets_done(s, "south")


main(trial)
