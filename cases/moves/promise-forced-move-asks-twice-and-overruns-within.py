"""`move --within --force --timeout` keeps its deadline if its runner is cut from the host while a deaf guest is being asked."""

import time
from concurrent.futures import ThreadPoolExecutor

from asked_guests import launch
from partitioned_sites import ALL, main
from verdict import need

FLOCKS = [f"f{n}" for n in range(12)]
FLAGS = "--within", "45s", "--force", "--timeout", "30s"


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link"})
    launch(sites, FLOCKS)
    with open(sites.home / "stop", "a") as hook:
        hook.write("exec sleep 35\n")
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")

    def move(flock):
        began = time.monotonic()
        sites.run("move", f"east:{flock}", "west", *FLAGS, timeout=150)
        return round(time.monotonic() - began)

    with ThreadPoolExecutor(len(FLOCKS)) as pool:
        moving = pool.map(move, FLOCKS)
        need(lambda: len(list(sites.home.glob("*.asked"))) == len(FLOCKS), 14, "the stop hooks")
        if not control:
            sites.cut(["e2"], ["h1"])
        took = sorted(moving)
    return took[-1] <= 50, f"moves with `--within 45s` took {took} s"


main(trial)
