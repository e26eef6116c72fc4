"""Voters that have all lost their `--dir` come back from the best of their logs, with no backup.

Of three, e1 is off while the last snapshot is confirmed, and is the first to be tried. The control stops none early."""

import os
import re
import shutil

from sites_by_hand import main
from verdict import need

NODES = ["e1", "e2", "e3"]


def trial(s, control):
    s.site("east", dict.fromkeys(NODES, "catalog,link,storage"))
    need(lambda: s.voters("e1") == NODES, 60, "three voters")
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    if not control:
        s.stop("e1")
    images = {"vm": os.urandom(1 << 20)}
    s.load("east", "f", images, "two", "--update")
    s.stop(*NODES)
    s.clear_memory(*NODES)

    for name in NODES:
        folder = s.home / name / "node"
        shutil.rmtree(folder)
        words = ["site", "recover", "--dir", folder, "--data", s.home / name / "data"]
        is_done, said = s.attempt_admitted(*words)
        if is_done != (name == NODES[-1]):
            return False, f"on {name} the command says {said}"
        s.start(name)
        need(lambda: s.listens(name), 60, f"{name} to listen")

    token = f'token = "{said["token"]}"'
    s.config.write_text(re.sub(r"(?m)^token = .*$", token, s.config.read_text()))
    s.settle("east")
    for name in NODES:
        need(lambda: s.rejoin(name), 30, f"{name} to join under its new key")
    is_whole = s.export("east:f@two") == images
    return is_whole, f"the site goes on from {said['from']}, and has the last snapshot: {is_whole}"


main(trial)
