"""A site with one catalog node seats five voters over its three racks, and none on a mere host. It then serves without any one rack.

In the control no rack goes down."""

import os
from collections import Counter

from sites_by_hand import main
from verdict import until

RACKS = {f"{rack}{number}": rack for rack in "abc" for number in (1, 2, 3)}


def trial(s, control):
    def spread():
        return sorted(Counter(RACKS.get(name) for name in s.voters("h")).values())

    s.found("east", "a1", "catalog,link,storage", more=["--rack", "a"])
    s.join("east", "h", "host", more=["--rack", "d"])
    for name, rack in list(RACKS.items())[1:]:
        s.join("east", name, "storage,link" if name == "b1" else "storage", more=["--rack", rack])
    s.list_urls("east")
    s.settle("east")
    if not until(lambda: spread() == [1, 2, 2], 30) or "h" in s.voters("h"):
        return False, f"the voters are {s.voters('h')}"
    for rack in "" if control else "abc":
        down = [name for name in RACKS if RACKS[name] == rack]
        s.stop(*down)
        worked, said = s.attempt("network", "set", "east", rack, "--bridge", f"br{rack}")
        if not worked:
            return False, f"without rack {rack}: {said}"
        for name in down:
            s.start(name)
        s.settle("east")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    return True, f"the voters are {s.voters('h')}"


main(trial)
