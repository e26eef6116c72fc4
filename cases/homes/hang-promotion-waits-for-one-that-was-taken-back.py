"""A promotion that was taken back does not make a later one's job wait for a lost site that never had the flock."""

from chained_sites import chain, promotion, promotion_gets_done, spread
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control south deletes its copy without promoting it.
    chain(s, "north", "east", "west", "south")
    spread(s, "east", "west", "south")
    jobs_end(s, "south")
    s.stop("north1", "west1")
    if not control:
        s.run("promote", "south:shop", "--force")
    s.run("rm", "south:shop", "--yes")
    need(lambda: control or promotion(s, "south")["state"] == "cancelled", 0, "the retraction")
    s.start("west1")
    s.settle("west")
    return promotion_gets_done(s, "west")


main(trial)
