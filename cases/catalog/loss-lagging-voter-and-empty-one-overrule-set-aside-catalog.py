"""Confirmed snapshots outlive a passing read error on one voter's file, also if another's file is lost and the third lags.

Needs cc. In the control the first is restarted before the lost file is deleted."""

from sites_by_hand import main
from unreadable_catalog import Voters


def trial(s, control):
    voters = Voters(s)
    s.stop("c1")
    voters.load("late")
    voters.restart_with_passing_error("c0", "c2")
    s.start("c1")
    if control:
        s.stop("c0"), s.start("c0")
    s.stop("c2")
    (voters.folder("c2") / "catalog.redb").unlink()  # As when its disk is replaced.
    s.start("c2")
    return voters.verdict("late")


main(trial)
