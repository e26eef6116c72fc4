"""A site that is rebuilt with none of the nodes that knew of its newer ones calls nothing lost until `gc`.

That holds though `--complete` was false. In the control the newer nodes join again, and the snapshot is whole."""

import os
import shutil

from newer_nodes import NEW, rejoin
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def report():
        return " ".join(it for it in s.status("east")["problems"] if "f@one" in it)

    def has_moved():
        status = s.status("east")
        chunks = {it["name"]: it["chunks"] for it in status["nodes"]}
        return chunks["head"] * 4 < min(map(chunks.get, NEW)) and not status["rebalancing"]

    s.site("east", {"head": "catalog,link,storage"})
    s.load("east", "f", {"vm": os.urandom(4 << 20)})
    s.run("site", "backup", "east", "backup.json")
    for name in NEW:
        s.join("east", name, "storage", more=["--weight", 1000])
    need(has_moved, 90, "the data to move")
    s.stop("head", *NEW)
    shutil.rmtree(s.home / "head/node"), shutil.rmtree(s.home / "head/data/catalog")
    backup = ["--force", "--backup", "backup.json", "--write-config", s.config, *s.lose_config()]
    s.run("site", "init", "east", *s.options("head"), *backup, "--complete")
    s.start("head")
    said = need(report, 90, "a survey")
    if control:
        rejoin(s, NEW)
        return True, said
    if "out of reach" not in said:
        return False, said
    s.attempt("gc", "east")
    is_lost = until(lambda: (it := report()) and "out of reach" not in it, 60, 1)
    return bool(is_lost), f"first: {said}; after `gc`: {report()}"


main(trial)
