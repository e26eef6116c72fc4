# Takes 3 minutes
"""Collection keeps the chunks of a stalled move if two owners of its map are full, the stand-in loses its disk, and the third owner stops later. Needs root.

With --damage the stand-in's copy goes bad instead. In the control it stays."""

import os
import signal
import sys
import time

from one_page_copy import packs, page_offset
from page_on_stand_in import begin_copy, keeps_the_copy, wait_until_down, wipe
from sites_by_hand import main
from small_disks import fill_up, own_disk, unmounting
from verdict import enter_namespace

FULL = ["b", "c"]
MOVE = ["move", "--when", "complete", "east:f"]  # A plain copy fails once the site is full.


def trial(s, control):
    disks = [own_disk(s, name, 96) for name in FULL]
    owner, stand_in = begin_copy(s, FULL, ["--weight", "2"], MOVE)  # Both own every partition.
    s.stop("e", "w")
    fillers = [fill_up(disk) for disk in disks]
    if not control and "--damage" not in sys.argv:
        s.stop(stand_in), wipe(s, stand_in), s.start(stand_in)
    s.start("w")
    for name in FULL:
        s.signal(name, signal.SIGCONT)
    wait_until_down(s)
    time.sleep(15)  # Every node passes on what it can.
    s.stop(owner)
    for pack in packs(s, stand_in) if not control and "--damage" in sys.argv else ():
        if offset := page_offset(pack):
            with open(pack, "r+b") as file:
                file.seek(offset + 100)
                file.write(os.urandom(100))
    return keeps_the_copy(s, owner, fillers)


enter_namespace(own_network=False)
main(unmounting(trial))
