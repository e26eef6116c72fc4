"""A folder that has lost files is never called healthy.

The packs of a site's only storage node are deleted while it runs. It still has them open, so all could yet be saved.
In the control nothing is deleted."""

import os
import time

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link", "s1": "storage"})
    image = os.urandom(4 << 20)
    s.load("east", "f", {"vm": image})
    time.sleep(
        40
    )  # The first scrub, 30 s after the start, would notice. The next is 50 minutes later.
    for pack in [] if control else list((s.home / "s1/data").rglob("*.pack")):
        pack.unlink()
    if until(lambda: not s.status("east")["healthy"], 5 if control else 45, 1):
        return not control, "the loss is noticed"
    is_verified = s.attempt("verify", "east:f@one")[0]
    if not s.status("east")["healthy"]:
        return not control, "`verify` notices the loss"
    s.stop("s1", how=15)
    s.start("s1")
    need(lambda: all(it["up"] for it in s.status("east")["nodes"]), 60, "the node")
    is_whole = bool(until(lambda: s.export("east:f@one", timeout=10)["vm"] == image, 10, 1))
    return (
        is_whole,
        f"healthy throughout; verified: {is_verified}; whole after a restart: {is_whole}",
    )


main(trial)
