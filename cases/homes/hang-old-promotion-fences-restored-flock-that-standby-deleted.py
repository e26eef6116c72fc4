"""A flock that failed over and moved back runs at its restored home, also if the only other site that knew of the move has deleted it.

In the control a later copy has told the third site."""

from failed_back import fail_over_and_back, runs_after_restore
from sites_by_hand import main


def trial(s, control):
    fail_over_and_back(s)
    s.run("rm", "west:shop", "--yes")
    if control:
        s.run("copy", "east:shop@one", "north")
    return runs_after_restore(s)


main(trial)
