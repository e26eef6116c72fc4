"""An import stops once only reserved room is left, so a move that was admitted before it still arrives.
With --control the import is small enough to fit beside the move."""

import os
import time

from sites_by_hand import Sites, main
from verdict import Refused, until

ALL = "catalog,link,storage,host"
CAPACITY_MIB, MOVED_MIB, IMPORT_MIB, IMPORTS = 128, 88, 8, 12


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_imported(number: int) -> bool:
        try:
            sites.load("west", f"new{number}", {"a": os.urandom(IMPORT_MIB << 20)})
        except Refused:
            return False
        return True

    def is_done() -> bool:
        sites.run("gc", "west")
        return bool(sites.run("job", "show", job)["state"] == "done")

    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", f"{CAPACITY_MIB}MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(MOVED_MIB << 20)})
    sites.run("link", "cap", "east", "west", "100kbit")
    job = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    taken = 0
    for number in range(1 if control else IMPORTS):
        taken += IMPORT_MIB * is_imported(number)
        time.sleep(1)
    sites.run("link", "cap", "east", "west", "off")
    until(is_done, 20, pause=2)
    shown = sites.run("job", "show", job)
    # The import that meets the reservation may overshoot.
    return taken <= CAPACITY_MIB - MOVED_MIB + IMPORT_MIB, (
        f"imports took {taken} of {CAPACITY_MIB} MiB, of which {MOVED_MIB} were reserved; the move is "
        f"{shown['state']}: {shown['error']}"
    )


main(trial)
