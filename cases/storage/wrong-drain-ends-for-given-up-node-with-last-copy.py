"""`drain --wait` does not call a given-up node drained while it has a chunk's last good copy, and ends once it is back.

Needs cc. In the control it is back from the start."""

import os

from given_up import give_up_last_copy
from sites_by_hand import main
from verdict import need

STORES = ["s1", "s2", "s3", "s4"]


def trial(s, control):
    def drain(seconds):
        return s.attempt("node", "drain", "east", keeper, "--wait", timeout=seconds)

    s.site("east", {"head": "catalog,link", **dict.fromkeys(STORES, "storage")})
    image = {"vm": os.urandom(2 << 20)}
    s.load("east", "f", image)
    need(lambda: s.run("verify", "east:f@one")["copies_min"] == 3, 30, "three copies")
    keeper = give_up_last_copy(s, STORES, image["vm"][100:200])
    need(lambda: "out of reach" in str(s.status("east")["problems"]), 60, "a survey")
    if not control and drain(20)[0]:
        return False, f"{keeper} is called drained: {s.status('east')['problems']}"
    s.start(keeper)
    is_drained, said = drain(90)
    if not is_drained:
        return False, f"with {keeper} back: {said}"
    s.stop(keeper)
    return s.export("east:f@one") == image, f"the drain ended once {keeper} was back"


main(trial)
