"""A destination names just those arriving states that need a chunk which their source has lost, until it is supplied.

In the control nothing is lost."""

import os

from lose_chunks import lose_by_hand
from partitioned_sites import connect
from sites_by_hand import main
from verdict import need, until

LOST_AT = 15 << 20


def trial(s, control):
    image = os.urandom(16 << 20)
    s.found_pair()
    s.load("east", "shop", {"a": image})
    if not control:
        lose_by_hand(s, image[LOST_AT + 100 : LOST_AT + 200])
    s.run("link", "cap", "east", "west", "16mbit")
    move = s.run("move", "east:shop", "west", "--disks-only")
    snapshot = [] if control else [f"default/shop@{move['snapshot']}"]

    def lists(names):
        return until(lambda: sorted(s.status("west")["damaged"]) == names, 60)

    if not lists(snapshot and ["default/shop", *snapshot]):
        return False, f"at first: {s.status('west')['problems']}"
    disk = connect(s, "west:shop")
    disk.write(12 << 20, os.urandom(4 << 20))
    disk.close()
    need(lambda: s.run("stop", "west:shop"), 30, "the fold")
    if not lists(snapshot):
        return False, f"once the guest has written over it: {s.status('west')['problems']}"
    s.load("west", "again", {"a": image})
    has_ended = until(lambda: s.run("job", "show", move["job"])["state"] == "done", 60)
    return has_ended and lists([]), f"after an import: {s.status('west')['problems']}"


main(trial)
