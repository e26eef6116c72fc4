"""`verify` of a whole snapshot does not report lost chunks just after the catalog's node has restarted, with every storage node running.

The control waits five seconds after each restart."""

import os
import time

from sites_by_hand import main


def trial(s, control):
    s.site("east", {"head": "catalog,link", **{f"s{n}": "storage" for n in (1, 2, 3)}})
    s.load("east", "f", {"vm": os.urandom(2 << 20)})
    wrong = []
    for _ in range(6):
        s.settle("east")
        s.stop("head"), s.start("head")
        time.sleep(5 * control)
        _, said = s.attempt("verify", "east:f@one")
        wrong += [said] * ("no good copy" in str(said))
    return not wrong, f"{len(wrong)} of 6 runs reported a loss: {wrong[-1:]}"


main(trial)
