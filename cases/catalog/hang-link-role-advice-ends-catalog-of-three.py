"""A site of three voters that loses its only link node answers again once a node that does not vote has the role."""

from link_role import replace_among_three_voters
from sites_by_hand import main


def trial(s, control):  # In the control e4 has the link role from the start.
    return replace_among_three_voters(s, {"e4": "storage" + ",link" * control}, "e4")


main(trial)
