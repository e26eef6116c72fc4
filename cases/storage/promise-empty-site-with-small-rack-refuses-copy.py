"""An empty site takes a copy that fills a third of it, also if one rack has most of the weight."""

import os

from sites_by_hand import main


def trial(sites, control):  # In the control all nodes are in one rack.
    sites.site("east", {"e": "catalog,link,storage"})
    sites.found("west", "w", "catalog,link")
    for n in range(6):
        rack, weight = ("big", 8) if n < 4 else ("big" if control else "small", 1)
        more = ["--rack", rack, "--weight", weight, "--capacity", f"{32 * weight}MiB"]
        sites.join("west", f"s{n}", "storage", more=more)
    free = sites.settle("west")["free_bytes"] >> 20
    sites.run("site", "pair", "east", "west")
    sites.load("east", "f", {"a": os.urandom(100 << 20)})
    copied, said = sites.attempt("copy", "east:f@one", "west")
    return copied, f"100 MiB to a site with {free} MiB free: {'done' if copied else said}"


main(trial)
