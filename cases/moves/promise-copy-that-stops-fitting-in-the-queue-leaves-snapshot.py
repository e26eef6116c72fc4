"""A copy that is refused for lack of room leaves no snapshot at the source, also if the room went while it queued."""

import os

from sites_by_hand import main
from small_destination import copy_is_refused_cleanly


def trial(sites, control):  # In the control the room has gone before.
    def fill():
        sites.load("west", "other", {"a": os.urandom(16 << 20)})

    return copy_is_refused_cleanly(sites, 16, **{"before" if control else "meanwhile": fill})


main(trial)
