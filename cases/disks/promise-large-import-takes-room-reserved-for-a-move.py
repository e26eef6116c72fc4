"""One import that begins beside free room stops once only reserved room is left.

In the control it is small enough to fit beside the move."""

import os

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import Refused

CAPACITY_MIB, MOVED_MIB, IMPORT_MIB = 768, 600, 600


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", f"{CAPACITY_MIB}MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(MOVED_MIB << 20)})
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("move", "east:shop", "west", "--disks-only")
    try:
        sites.load("west", "new", {"a": os.urandom((8 if control else IMPORT_MIB) << 20)})
    except Refused as refusal:
        return not control and "reserved" in str(refusal), str(refusal)
    return control, "the import has passed"


main(trial)
