# Takes 2 minutes
"""Collection keeps the chunks of a stalled copy whose map was on one owner and a stand-in, if the owner loses its disk while the stand-in is down.

With --swap the stand-in loses its disk, and the owner is down."""

import signal
import sys

from page_on_stand_in import begin_copy, keeps_the_copy, wipe
from sites_by_hand import main

LATE = ["b", "c1", "c2"]  # A rack and one more, without which the catalog still commits.


def trial(s, control):  # In the control no disk is lost.
    owner, stand_in = begin_copy(s, LATE)
    lost, down = (stand_in, owner) if "--swap" in sys.argv else (owner, stand_in)
    # The link node too, or it would still deliver the page to the owners that were late.
    s.stop("e", "w", lost, down)
    if not control:
        wipe(s, lost)
    s.start("w"), s.start(lost)
    for name in LATE:
        s.signal(name, signal.SIGCONT)
    return keeps_the_copy(s, down)


main(trial)
