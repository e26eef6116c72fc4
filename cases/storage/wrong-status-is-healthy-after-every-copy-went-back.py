"""`status` does not call a site healthy whose three storage nodes have all gone back to disks that lack a saved snapshot.

The catalog is on nodes of its own, and stays. In the control only two nodes go back."""

import os
import shutil

from sites_by_hand import Sites, main
from verdict import need, until

STORAGE = ["s1", "s2", "s3"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def restart(between) -> None:
        s.stop(*STORAGE)
        for name in STORAGE:
            between(s.home / name / "data", s.home / name / "old")
            s.start(name)
        need(lambda: all(it["up"] for it in s.status("east")["nodes"]), 60, "the nodes")

    def go_back(data, old) -> None:
        if not (control and data.parent.name == "s1"):
            shutil.rmtree(data)
            old.rename(data)

    s.site("east", {"c": "catalog,link", **dict.fromkeys(STORAGE, "storage")}, apart=True)
    s.load("east", "older", {"vm": os.urandom(1 << 20)})
    restart(shutil.copytree)
    s.settle("east")
    s.load("east", "shop", {"vm": os.urandom(4 << 20)})
    s.settle("east")
    restart(go_back)
    until(lambda: s.status("east")["healthy"], 30)
    until(lambda: s.status("east")["damaged"], 0 if control else 45, 1)
    status = s.status("east")
    is_whole = s.attempt("verify", "east:shop@one")[0]
    return is_whole or not status["healthy"], (
        f"status says {status['state']}, healthy: {status['healthy']}; then verify passes: {is_whole}"
    )


main(trial)
