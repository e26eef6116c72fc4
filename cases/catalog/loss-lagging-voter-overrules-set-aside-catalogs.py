"""Confirmed snapshots outlive a passing read error on two voters' files, also if the third voter lags.

Needs cc. In the control it has caught up."""

from sites_by_hand import main
from unreadable_catalog import Voters


def trial(s, control):
    voters = Voters(s)
    s.stop("c1")
    voters.load("late")
    if control:
        s.start("c1")
        s.settle("east")
        s.stop("c1")
    voters.restart_with_passing_error("c0", "c2")
    s.start("c1")
    return voters.verdict("late")


main(trial)
