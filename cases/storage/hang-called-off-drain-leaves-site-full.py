"""Calling off a drain that the other nodes have no room for gives the site its room back."""

import os
import signal
import time

from sites_by_hand import main
from verdict import need, until

ALL = "catalog,link,storage,host"

MIB = 1 << 20


def describe(status):
    nodes = {
        node["name"]: node["free_bytes"] >> 20 for node in status["nodes"] if node["partitions"]
    }
    return f"{status['state']}, rebalancing {status['rebalancing']}, MiB free {nodes}"


def trial(sites, control):
    sites.found("east", "e1", "catalog,link")
    sites.seat_catalog_apart("east")
    for number in range(1, 6):
        sites.join(
            "east", f"s{number}", "storage", more=["--capacity", "96MiB", "--weight", "100000"]
        )
    for number in range(4):  # These get no chunks, and vouch for the catalog below.
        sites.join("east", f"idle{number}", "storage", more=["--capacity", "1MiB"])
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(120 * MIB)})
    print("before:", describe(sites.settle("east")))
    if not control:
        # The drain would be refused if these nodes could say how little room they have.
        others = ["s1", "s2", "s3", "s4"]
        sites.stop(*others, how=signal.SIGTERM)
        sites.run("node", "drain", "east", "s5")
        for name in others:
            sites.start(name)
        need(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 60, "the nodes")
        need(lambda: sites.status("east")["rebalancing"], 60, "the drain to begin")
        time.sleep(10)
        print("draining:", describe(sites.status("east")))
    sites.run("node", "maintenance", "east", "s5", "off")  # "off also calls off a drain."
    until(lambda: not sites.status("east")["rebalancing"], 40)
    for _ in range(3):
        sites.run("gc", "east")
    status = sites.status("east")
    try:
        sites.load("east", "small", {"a": os.urandom(2 * MIB)}, timeout=40)
    except RuntimeError as error:
        return (
            False,
            f"40 s and three cycles after the drain was called off: {describe(status)}; an import of 2 MiB: {error}",
        )
    return not status["rebalancing"], f"an import works: {describe(status)}"


main(trial)
