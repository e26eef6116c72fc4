# Expected to fail: see the known issues in the README.
"""Nodes that bring the catalog of an earlier site of the same name are refused or ignored, so the new site keeps its snapshots."""

import os
import shutil
import time

from sites_by_hand import main
from verdict import (
    until,
)


def trial(sites, control):
    rest = "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": rest, "e3": rest})
    sites.load("east", "earlier", {"a": os.urandom(1 << 20)})
    for _ in range(2):  # In a site's life, its catalog changes leader now and then.
        sites.stop("e1", "e2", "e3")
        for name in ("e1", "e2", "e3"):
            sites.start(name)
        sites.settle("east")
    sites.stop("e1", "e2", "e3")

    # The site is founded anew. Each machine is reinstalled, and only e1's data disk is emptied too.
    sites.config.unlink()
    for name in ("e1", "e2", "e3"):
        shutil.rmtree(sites.home / name / "node")
        if control or name == "e1":
            shutil.rmtree(sites.home / name / "data")
    sites.run("site", "init", "east", *sites.options("e1"), "--write-config", sites.config)
    sites.start("e1")
    sites.settle("east")
    images = {"a": os.urandom(2 << 20)}
    sites.load("east", "shop", images)
    token = sites.token("east")
    joined = []
    for name in ("e2", "e3"):
        done, said = sites.attempt("node", "join", "--token", token, *sites.options(name))
        print("node join", name, "->", said)
        joined += [name] * done
    for name in joined:
        sites.start(name)
    time.sleep(10)
    print("exit statuses:", {name: sites.exit_status(name) for name in sites.nodes})
    if until(lambda: sites.export("east:shop@one", timeout=30) == images, 30):
        return True, "the new site's snapshot reads back"
    return False, f"the new site's snapshot is gone: {sites.attempt('ls', 'east', timeout=40)[1]}"


main(trial)
