"""A copy waits for the source's rack that is down, and does not call the pages that only this rack has lost."""

import os

from sites_by_hand import main
from verdict import need

RACKS = {"a": ("a1", "a2"), "b": ("b1", "b2"), "c": ("c1",)}
OTHERS = RACKS["b"] + RACKS["c"]  # The catalog commits without a rack and one more.


def trial(sites, control):  # In the control the import reaches every rack.
    def up():
        return {node["name"] for node in sites.status("east")["nodes"] if node["up"]}

    sites.site("west", {"w": "catalog,link,storage,host"})
    sites.found("east", "e", "catalog,link")
    sites.seat_catalog_apart("east")
    for rack, names in RACKS.items():
        for name in names:
            sites.join("east", name, "storage", more=["--rack", rack])
    sites.settle("east")
    sites.run("site", "pair", "east", "west")
    image = os.urandom(8 << 20)
    if not control:
        sites.stop(*OTHERS)
    sites.load("east", "f", {"vm": image})
    sites.stop(*RACKS["a"])
    if not control:
        for name in OTHERS:
            sites.start(name)
    need(lambda: up() == {*sites.voters("e"), *OTHERS}, 30, "the other racks")
    need(lambda: not any(n["catching_up"] for n in sites.status("east")["nodes"]), 30, "catch-up")

    job = sites.run("copy", "east:f@one", "west", "--detach")["job"]

    def outcome():
        now = sites.run("job", "show", job)
        return now["error"] or (now["state"] == "done" and "done")

    said = need(outcome, 90, "the copy to end or stall", 1)
    for name in RACKS["a"]:
        sites.start(name)
    need(lambda: outcome() == "done", 90, "the copy, which shows that nothing was lost", 1)
    return "no good copy" not in said, said


main(trial)
