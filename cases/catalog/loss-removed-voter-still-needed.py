"""Once `node drain --wait` and `node remove` have succeeded, the catalog does not need the node, or else they wait or refuse."""

import os
import shutil
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    # No other node can vote, so c2 has no successor.
    voters = {"c1": "catalog,link,storage", "c2": "catalog", "c3": "catalog"}
    sites.site("east", {**voters, "l1": "link"})
    if not until(lambda: len(sites.voters("l1")) == 3, 30):
        raise SetUpFailed("three voters did not form")
    images = {"a": os.urandom(2 << 20)}
    sites.load("east", "shop", images)
    if not control:
        sites.stop(
            "c3"
        )  # One ordinary failure, such as a reboot. It comes back below with its disk.
        time.sleep(3)
    for words in (["drain", "east", "c2", "--wait"], ["remove", "east", "c2"]):
        done, said = sites.attempt("node", *words, timeout=20)
        print(words[0], "->", said)
        if not done:
            is_needed = "c2" in sites.voters("l1")
            if not control:
                sites.start("c3")
            ends = until(lambda: sites.run("node", "drain", "east", "c2", "--wait", timeout=20), 90)
            saw = f"c2 still voted: {is_needed}; with c3 back, the drain ended: {bool(ends)}"
            return is_needed and bool(ends), f"`node {words[0]}` waited or refused; {saw}"
    until(lambda: sites.exit_status("c2") is not None, 10)
    print("c2's exit status:", sites.exit_status("c2"), " voters:", sites.voters("l1"))
    print("status:", until(lambda: [sites.status("east")["problems"]], 0))
    sites.stop("c2")  # The retired machine is switched off and taken away.
    shutil.rmtree(sites.home / "c2")
    if not control:
        sites.start("c3")
    if until(lambda: sites.export("east:shop@one", timeout=30) == images, 60):
        return True, "the site works without c2"
    print(sites.log("c3").splitlines()[-1][:300])
    return (
        False,
        "c2 was `drained` and `removed` with its seat; every remaining node is up, but the catalog never comes back",
    )


main(trial)
