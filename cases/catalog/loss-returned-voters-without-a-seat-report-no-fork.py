"""docs/catalog.md: if the log of voters that return has changes to flocks that the restore did not see, the site has forked.

Node c is down while a and b confirm a snapshot. Those two are then lost, c is recovered, and new storage nodes take all seats.
Then a and b return. Either `gc` waits for the operator's choice, or the snapshot can still be brought back.
In the control only two nodes are new, which leaves the old ones their seats."""

import os

from sites_by_hand import Sites, main
from verdict import need, until

IMAGES = {"vm": os.urandom(4 << 20)}


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def forks() -> list[str]:
        return [it for it in s.status("east")["problems"] if "has forked" in it]

    def are_back() -> bool:
        return all(node["up"] for node in s.status("east")["nodes"])

    s.site("east", {"c": "catalog,link,storage", "a": "link,storage", "b": "storage"})
    need(lambda: len(s.voters("c")) == 3, 60, "three voters")
    s.stop("c")
    need(lambda: s.load("east", "shop", IMAGES) or True, 60, "the snapshot")
    s.stop("a", "b")

    s.recover("c", lost=["a", "b"])
    s.start("c")
    need(lambda: s.run("ls", "east"), 60, "the recovered catalog")
    for number in range(2 if control else 4):
        s.join("east", f"n{number}", "storage")
    need(lambda: len(s.voters("c")) >= (3 if control else 5), 90, "the new nodes to be seated")
    s.start("a")
    s.start("b")
    need(are_back, 60, "the old voters to return")
    if named := until(forks, 30, 1):
        return True, named[0]

    s.settle("east")
    state = s.status("east")["state"]
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))
    saved = [it.name for it in s.home.glob("*/data/catalog/saved-*.json")]
    return freed < len(IMAGES["vm"]), (
        f"the site is {state} with the voters {s.voters('c')}, the saved logs are {saved}, "
        f"and gc has freed {freed} bytes"
    )


main(trial)
