# Expected to fail: see the known issues in the README.
"""A site of only three nodes, all voters, can give another the role of its lost link node."""

from link_role import replace_among_three_voters
from partitioned_sites import ALL
from sites_by_hand import main


def trial(s, control):  # In the control e2 has the link role from the start.
    return replace_among_three_voters(s, {"e2": ALL} if control else {}, "e2")


main(trial)
