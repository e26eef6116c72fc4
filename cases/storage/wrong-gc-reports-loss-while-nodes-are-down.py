"""`gc` does not report data as lost when its two copies are on nodes that are only down."""

import os
import re
import time

from sites_by_hand import main
from verdict import SetUpFailed, need

STORES = [f"s{n}" for n in range(1, 7)]


def trial(s, control):  # In the control s3 has caught up before the two go down.
    s.found("east", "c", "catalog,link")
    for n, name in enumerate(STORES):
        s.join("east", name, "storage", more=["--rack", f"r{n % 3}"])
    s.settle("east")
    s.load("east", "other", {"vm": os.urandom(4 << 20)})  # So that no node is empty.
    s.settle("east")
    s.stop("s3")
    image = os.urandom(4 << 20)
    s.load("east", "f", {"vm": image})
    time.sleep(3)
    holders = {}
    for name in STORES:
        packs = b"".join(p.read_bytes() for p in (s.home / name).glob("data/store/packs/*"))
        for chunk in set(re.findall(rb"FSP1...\x01(.{32})", packs, re.S)):
            holders.setdefault(chunk, []).append(name)

    def pairs(is_page):
        return {
            tuple(names)
            for chunk, names in holders.items()
            if len(names) == 2 and chunk[31] & 1 == is_page
        }

    if not (choice := pairs(False) - pairs(True)):  # The map stays readable.
        raise SetUpFailed("no such pair of nodes")
    pair = min(choice)
    if control:
        s.start("s3")
        s.settle("east")
    s.stop(*pair)
    if not control:
        s.start("s3")

    def nodes_down():
        return sorted(node["name"] for node in s.status("east")["nodes"] if not node["up"])

    need(lambda: nodes_down() == sorted(pair), 60, "the others to be up")
    said = [text for text in s.run("gc", "east")["warnings"] if "found on no node" in text]
    problems = s.status("east")["problems"]
    for name in pair:
        s.start(name)
    s.settle("east")
    if s.export("east:f@one") != {"vm": image}:
        raise SetUpFailed("data was really lost")
    return (
        not said,
        f"with {pair} down, gc said {said} and status {problems[:1]}; with them back the snapshot is whole",
    )


main(trial)
