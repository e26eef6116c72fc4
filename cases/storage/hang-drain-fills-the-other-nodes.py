"""A drain whose data does not fit on the other nodes is refused, and one that fits ends."""

import os

from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control the data fits.
    s.found("east", "c", "catalog,link")
    for name in ("s1", "s2", "s3", "s4"):
        s.join("east", name, "storage", more=["--capacity", "48MiB" if control else "32MiB"])
    s.settle("east")
    for flock in ("a", "b", "c", "d", "e", "f"):
        s.load("east", flock, {"vm": os.urandom(5 << 20)})
    s.settle("east")
    began, said = s.attempt("node", "drain", "east", "s4")
    if not began:
        return "does not fit" in said and not control, said
    ended = until(lambda: s.run("node", "remove", "east", "s4"), 90, 1)
    return bool(ended), f"the drain began; 90 s later at most: {s.status('east')['problems']}"


main(trial)
