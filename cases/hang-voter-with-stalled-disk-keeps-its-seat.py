# Expected to fail: see the README's known issues.
"""A spare replaces a voter whose disk has stalled, so that the site then survives another voter's death.

Needs root and loop devices. The disk is stalled with fsfreeze. The control pauses the voter's process instead."""
# Takes 3 minutes

import signal
import subprocess

from sites_by_hand import main
from verdict import enter_namespace, need, shell, until

VOTERS = ["c1", "s2", "s3"]
PATIENCE = 100  # A stalled disk counts after 20 s, and a silent voter after 60 s.


def trial(s, control):
    data, image = s.home / "s3/data", s.home / "s3.img"
    data.mkdir(parents=True)
    with open(image, "wb") as file:
        file.truncate(2 << 30)
    shell("mkfs.ext4", "-q", image)
    shell("mount", "-o", "loop", image, data)
    try:
        s.site("east", {"c1": "catalog,storage,link", "s2": "storage", "s3": "storage"})
        need(lambda: s.voters("c1") == VOTERS, 60, "three voters")
        s.join("east", "spare", "storage")
        s.settle("east")
        s.load("east", "shop", {"a": bytes(1 << 20)})
        s.settle("east")
        if control:
            s.signal("s3", signal.SIGSTOP)
        else:
            shell("fsfreeze", "-f", data)

        def is_replaced():
            s.token("east")  # A change that the voter cannot store.
            return "s3" not in s.voters("c1")

        until(is_replaced, PATIENCE, 1)
        seen = {it["name"]: (it["up"], it["votes"]) for it in s.status("east")["nodes"]}
        s.stop("s2")
        works, reply = s.attempt("node", "token", "east", timeout=70)
        return (
            works,
            f"(up, votes): {seen}; with s2 dead, a change {'works' if works else f'fails: {reply}'}",
        )
    finally:
        subprocess.run(["fsfreeze", "-u", data], capture_output=True)
        s.stop(*s.nodes)
        subprocess.run(["umount", data], capture_output=True)


enter_namespace()
main(trial)
