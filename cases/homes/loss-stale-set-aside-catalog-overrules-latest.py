"""Confirmed snapshots outlive a passing read error on the voters' files, also if one voter has an old `catalog.unreadable-1` from 0.7.0.

Needs cc. In the control the operator has deleted that file."""

from sites_by_hand import main
from unreadable_catalog import VOTERS, Voters


def trial(s, control):
    voters = Voters(s)
    voters.restart_with_passing_error("c1")
    s.settle("east")
    if not control:
        folder = voters.folder("c1")
        (folder / "catalog.damaged").rename(folder / "catalog.unreadable-1")
    voters.load("late")
    s.settle("east")
    voters.restart_with_passing_error(*VOTERS)
    return voters.verdict("late")


main(trial)
