# Expected to fail: see the known issues in the README.
"""A full site frees the space of a deleted flock while one node is down, also after another node has restarted."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
)

MIB = 1 << 20
STORES = ["s1", "s2", "s3"]


def trial(sites, control):
    sites.found("east", "e1", "catalog,link")
    for name in STORES:
        sites.join("east", name, "storage", more=["--capacity", "64MiB"])
    sites.settle("east")
    sites.load("east", "big", {"a": os.urandom(44 * MIB)})
    sites.settle("east")
    more = {"a": os.urandom(24 * MIB)}
    try:
        sites.load("east", "next", more)
        raise SetUpFailed("the site is not full")
    except RuntimeError as error:
        print("import ->", error)
    sites.attempt("rm", "east:next", "--yes")
    sites.stop("s3")
    if not control:
        sites.stop("s1")
        sites.start("s1")
    time.sleep(5)
    sites.run("rm", "east:big", "--yes")
    for _ in range(6):
        print("gc ->", sites.attempt("gc", "east")[1])
        time.sleep(2)
    status = sites.status("east")
    stored = {
        node["name"]: node["stored_bytes"] // MIB
        for node in status["nodes"]
        if node["name"] in ("s1", "s2")
    }
    print(status["problems"])
    try:
        sites.load("east", "next", more)
    except RuntimeError as error:
        return (
            False,
            f"with everything deleted and six cycles run, the nodes store {stored} MiB, and an import fails: {error}",
        )
    return True, f"the nodes stored {stored} MiB, and the import went through"


main(trial)
