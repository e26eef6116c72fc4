# Takes 2 minutes
"""A node that was away gets its copies of other chunks, also if one that it missed can be read nowhere.

Needs cc."""

import os
import signal

import bad_sectors
from sites_by_hand import main
from verdict import need, until

STORES = ["s1", "s2", "s3"]


def trial(s, control):  # In the control every copy can be read.
    sectors, library = bad_sectors.prepare(s)
    s.found("east", "c", "catalog,link")
    for name in STORES:
        s.join("east", name, "storage", start=False)
        s.start(name, env={"LD_PRELOAD": str(library)})
    s.settle("east")
    s.signal("s3", signal.SIGSTOP)
    s.stop("c"), s.start("c")  # So that no write waits in a socket of that node.
    need(lambda: sum(not n["up"] for n in s.status("east")["nodes"]) == 1, 60, "s3 to be down")
    image = os.urandom(1 << 20)
    s.load("east", "bad", {"vm": image})
    s.load("east", "good", {"vm": os.urandom(200 << 20)})  # More chunks than one offer holds.
    packs = [pack for name in STORES for pack in (s.home / name / "data/store/packs").iterdir()]
    places = [(pack, at) for pack in packs if (at := pack.read_bytes().find(image[:64])) >= 0]
    if not control:
        sectors.write_text("".join(f"{pack.stat().st_ino} {at}\n" for pack, at in places))
    s.stop("c"), s.start("c")
    s.signal("s3", signal.SIGCONT)

    def lacking():
        chunks = {node["name"]: node["chunks"] for node in s.status("east")["nodes"]}
        return chunks["s1"] - chunks["s3"] if chunks["s1"] else None

    is_repaired = until(lambda: lacking() in (0, 1), 90, 1)
    return bool(is_repaired), f"s3 lacks {lacking()} chunks"


main(trial)
