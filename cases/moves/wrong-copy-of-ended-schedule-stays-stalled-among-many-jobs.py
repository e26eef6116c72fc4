"""A scheduled copy ends with its schedule or its flock, however many jobs wait for the same site.

In the control few do."""

import os
from concurrent.futures import ThreadPoolExecutor

from chained_sites import chain
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def protect(flock: str) -> None:
        s.load("east", flock, {"vm": os.urandom(4096)})
        s.run("protect", f"east:{flock}", "west", "--every", "1h")

    def copies(*states: str) -> set[str]:
        jobs = s.run("job", "ls", "east")["jobs"]
        return {it["flock"] for it in jobs if it["kind"] == "copy" and it["state"] in states}

    flocks = [f"f{number}" for number in range(8 if control else 130)]
    chain(s, "east", "west")
    s.stop("west1")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(protect, flocks))
    need(lambda: copies("stalled") == set(flocks), 180, "every copy to stall", 1)
    ended = flocks[:: len(flocks) // 8]
    for flock in ended[::2]:
        s.run("protect", f"east:{flock}", "--off")
    for flock in ended[1::2]:
        s.run("rm", f"east:{flock}", "--yes")
    until(lambda: not copies("stalled") & set(ended), 45, 0.5)
    left = sorted(copies("stalled") & set(ended))
    return not left, f"of the copies of {ended}, these are still stalled: {left}"


main(trial)
