"""A copy that does not fit is refused, though its destination held an older snapshot when it was queued.

That one is deleted and collected meanwhile, and an import takes its room. In the control that comes before the copy."""

import os

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import Refused, need, until

CAPACITY_MIB, FLOCK_MIB, IMPORT_MIB = 512, 280, 260


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def replace_copy() -> None:
        s.run("rm", "west:shop@one", "--yes")
        for _ in range(4):
            s.run("gc", "west")
        s.load("west", "new", {"a": os.urandom(IMPORT_MIB << 20)})

    def is_full() -> bool:
        return bool(s.status("west")["nodes"][0]["full"])

    s.site("east", {"e1": ALL})
    s.found("west", "w1", ALL, more=["--capacity", f"{CAPACITY_MIB}MiB"])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    image = os.urandom(FLOCK_MIB << 20)
    s.load("east", "shop", {"a": image})
    s.run("copy", "east:shop@one", "west")
    s.load("east", "shop", {"a": os.urandom(1 << 20) + image[1 << 20 :]}, "two", "--update")
    s.run("job", "limits", "west", "--copies", 0)
    if control:
        replace_copy()
    try:
        job = s.run("copy", "east:shop@two", "west", "--detach")["job"]
        if not control:
            need(lambda: s.run("job", "show", job)["offered"], 30, "the offer")
            replace_copy()
    except Refused as refusal:
        return "full" in str(refusal), str(refusal)
    s.run("job", "limits", "west", "--copies", 1)
    until(lambda: s.run("job", "show", job)["ended"] or is_full(), 90, 1)
    until(lambda: s.run("job", "show", job)["ended"], 15, 1)
    shown = s.run("job", "show", job)
    return bool(shown["ended"]) and not is_full(), (
        f"the copy is {shown['state']} after {shown['link_bytes']} bytes: {shown['error']}; "
        f"west says {s.status('west')['problems']}"
    )


main(trial)
