"""A snapshot that was found damaged with every node up stays listed, and `verify` names its disk, after a node is given up.

Needs cc. In the control no node dies."""

import os

from bad_sectors import places_of
from given_up import give_up
from sites_by_hand import main
from verdict import need, until

STORES = ["s1", "s2", "s3", "s4"]


def trial(s, control):
    s.site("east", {"e": "catalog,link", **dict.fromkeys(STORES, "storage")})
    image = os.urandom(2 << 20)
    s.load("east", "shop", {"a": image})
    s.settle("east")
    for pack, at in places_of(s, STORES, image[70000:70100]):
        with open(pack, "r+b") as file:
            file.seek(at), file.write(bytes(100))
    s.attempt("verify", "east:shop@one")
    need(lambda: s.status("east")["damaged"], 30, "the survey")
    if not control:
        give_up(s, "s4", "s1")  # It has already said that it lacks the chunk.
    until(lambda: not s.status("east")["damaged"], 20, 1)
    status, said = s.status("east"), s.attempt("verify", "east:shop@one")[1]
    saw = f"damaged: {status['damaged']}; {status['problems']}; verify: {said}"
    return bool(status["damaged"]) and "a/root" in str(said), saw


main(trial)
