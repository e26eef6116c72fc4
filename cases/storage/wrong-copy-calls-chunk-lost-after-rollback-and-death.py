"""A copy names the source's node that is down, and calls nothing lost, if the other node with its chunks was rolled back."""

import os
import shutil

from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control no disk is rolled back.
    s.site("west", {"w": "catalog,link,storage"})
    s.site("east", {"e": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.seat_catalog_apart("east")
    s.run("site", "pair", "east", "west")
    s.load("east", "other", {"vm": os.urandom(1 << 20)})  # So that no node is empty.
    s.settle("east")
    data, old = s.home / "s2/data", s.home / "old"
    s.stop("s2")
    shutil.copytree(data, old)
    s.start("s2")
    s.settle("east")
    s.stop("s3")
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    s.stop("s1", "s2")
    if not control:
        shutil.rmtree(data)
        old.rename(data)
    s.start("s2"), s.start("s3")

    def behind():
        return [n["name"] for n in s.status("east")["nodes"] if n["catching_up"] or not n["up"]]

    need(lambda: behind() == ["s1"], 60, "the restarts")
    began, said = s.attempt("copy", "east:f@one", "west", "--detach")

    def outcome():
        job = s.run("job", "show", said["job"])
        return job["error"] or (job["state"] == "done" and "done")

    text = need(outcome, 90, "the copy to end or stall", 1) if began else said
    return "no good copy" not in text, text


main(trial)
