"""A copy that is refused for lack of room leaves no snapshot at the source, also if it had to queue first."""

from sites_by_hand import main
from small_destination import copy_is_refused_cleanly


def trial(sites, control):  # In the control it does not queue.
    return copy_is_refused_cleanly(sites, 48, copies=int(control))


main(trial)
