"""A catalog that is restored on the one catalog node that is left, a spare, is found by the site's other nodes."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.found("east", "c1", "catalog,link")
    for number in range(2, 6):
        sites.join("east", f"c{number}", "catalog")
    if not until(lambda: len(sites.voters("c1")) == 5, 30):
        raise SetUpFailed("five voters did not form")
    sites.join("east", "spare", "catalog")
    sites.join("east", "s1", "link,storage")
    sites.list_urls("east")
    sites.settle("east")
    images = {"a": os.urandom(1 << 20)}
    sites.load("east", "shop", images)
    token = sites.token("east")
    sites.run("site", "backup", "east", "backup.json")
    if not until(lambda: "spare" not in sites.voters("s1"), 20):
        raise SetUpFailed("the spare votes")

    # The whole site goes down, and one catalog node is left: the spare, or in the control a voter.
    sites.stop(*sites.nodes)
    survivor = "c5" if control else "spare"
    sites.restore(survivor, "backup.json")
    sites.start(survivor)
    time.sleep(2)
    sites.start("s1")
    if until(lambda: sites.export("east:shop@one", timeout=20) == images, 30):
        return True, "the restored site serves its snapshot"
    done, said = sites.attempt("node", "join", "--token", token, *sites.options("s1"), timeout=70)
    if done:
        sites.stop("s1")
        sites.start("s1")
        if until(lambda: sites.export("east:shop@one", timeout=20) == images, 20):
            return True, "the restored site serves its snapshot once its nodes have joined again"
    return False, f"the restored catalog leads, but no node finds it, and `node join` fails: {said}"


main(trial)
