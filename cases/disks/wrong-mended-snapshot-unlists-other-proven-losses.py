"""A snapshot that was found damaged with every node up stays listed when another is mended, also once a node is given up.

Needs cc. In the control `verify` is not run on the mended snapshot."""

import os

from bad_sectors import rot
from given_up import give_up
from sites_by_hand import main
from verdict import need, until

STORES = [f"s{n}" for n in range(1, 5)]


def trial(s, control):
    def damaged():
        return s.status("east")["damaged"]

    images = {name: os.urandom(1 << 20) for name in ("one", "two")}
    s.site("east", {"head": "catalog,link", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {"vm": images["one"]})
    s.load("east", "f", {"vm": images["two"]}, "two", "--update")
    s.settle("east")
    for name, image in images.items():
        rot(s, STORES, image[1000:1100])
        s.attempt("verify", f"east:f@{name}")
    need(lambda: len(damaged()) == 3, 30, "the survey")
    give_up(s, "s4", "s1")
    s.load("east", "again", {"vm": images["one"]})
    if not control:
        s.run("verify", "east:f@one")
    need(lambda: "default/f@one" not in damaged(), 60, "the mending")
    until(lambda: "default/f@two" not in damaged(), 20, 1)
    return "default/f@two" in damaged(), f"damaged: {damaged()}; {s.status('east')['problems']}"


main(trial)
