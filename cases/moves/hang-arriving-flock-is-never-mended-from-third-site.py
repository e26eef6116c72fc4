"""An arriving flock whose data both of its sites have collected is mended from a third that has a copy.

In the control the backup is taken once the flock has arrived."""

import os

from collected_arrival import move_collect_and_restore
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until


def trial(s, control):
    images = {"a": os.urandom(16 << 20)}
    s.found_pair()
    s.site("north", {"n1": ALL})
    s.run("site", "pair", "west", "north")
    s.load("east", "shop", images)
    s.load("north", "twin", images)
    move_collect_and_restore(s, control)
    if not until(lambda: s.run("verify", "west:shop") and s.status("west")["healthy"], 90, 1):
        return False, f"{s.status('west')['problems']}"
    return s.export("west:shop") == images, "it is exported"


main(trial)
