# Takes 2 minutes
"""Collection keeps the chunks of a stalled copy whose map was on one owner and a stand-in, if the owner loses its disk while the stand-in is down.

With --swap the stand-in loses its disk, and the owner is down."""

import shutil
import signal
import sys

from one_page_copy import copy_a_part, freed_by_cycles, has_page, pair_and_probe
from sites_by_hand import main
from verdict import need

# Each is in the rack of its first letter. a1 and a2 share no partition, so neither catches up from the other.
PAIR, LATE = ["a1", "a2"], ["b", "c", "d"]


def trial(s, control):  # In the control no disk is lost.
    def wait_until_down(*names):
        def behind():
            return {n["name"] for n in s.status("west")["nodes"] if n["catching_up"] or not n["up"]}

        need(lambda: behind() == set(names), 90, f"only {names} to be down")

    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for name in PAIR + LATE:
        s.join("west", name, "storage", more=["--rack", name[0]])
    s.settle("west")
    image = pair_and_probe(s)
    stand_in, owner = sorted(PAIR, key=lambda name: has_page(s, name))
    s.run("rm", "west:probe", "--yes")
    for _ in range(4):
        s.run("gc", "west")
    need(lambda: s.settle("west")["stored_bytes"] == 0, 10, "an empty site")
    s.load("west", "half", {"vm": image["vm"][: 2 << 20]})  # The copy finds these chunks there.
    s.settle("west")

    for name in LATE:
        s.signal(name, signal.SIGSTOP)
    s.stop("w"), s.start("w")  # So that no write waits in a socket of theirs.
    wait_until_down(*LATE)
    before = s.status("west")["stored_bytes"]
    copy_a_part(s, before)
    lost, down = (stand_in, owner) if "--swap" in sys.argv else (owner, stand_in)
    # The link node too, or it would still deliver the page to the owners that were late.
    s.stop("e", "w", lost, down)
    if not control:
        shutil.rmtree(s.home / lost / "data")
        (s.home / lost / "data").mkdir()
    s.start("w"), s.start(lost)
    for name in LATE:
        s.signal(name, signal.SIGCONT)
    wait_until_down(down)
    s.run("rm", "west:half", "--yes")
    freed = freed_by_cycles(s)
    s.start(down)
    s.settle("west")
    freed += sum(s.run("gc", "west")["bytes_freed"] for _ in range(3))
    # Three copies of the deleted disk's page and of its last chunk come to less.
    return freed < 400 << 10, f"cycles freed {freed} bytes"


main(trial)
