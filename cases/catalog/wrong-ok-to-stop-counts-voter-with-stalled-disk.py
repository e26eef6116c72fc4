"""`ok-to-stop` does not count on a voter whose disk has stalled, and `status` does not call that site healthy.

Needs root and loop devices. The disk is stalled with fsfreeze, and in the control it is not."""

import re
import subprocess
import time

from sites_by_hand import main
from verdict import enter_namespace, need, shell

VOTERS = ["c1", "c2", "c3"]


def trial(s, control):
    def leader():
        def times(name):
            return re.findall(r"(?m)^(\S+) .*leading the catalog", s.log(name))

        return max((at, name) for name in VOTERS for at in times(name))[1]

    data, image = s.home / "c3/data", s.home / "c3.img"
    data.mkdir(parents=True)
    with open(image, "wb") as file:
        file.truncate(200 << 20)
    shell("mkfs.ext4", "-q", image)
    shell("mount", "-o", "loop", image, data)
    try:
        s.site("east", {"c1": "catalog,storage,link", "c2": "catalog", "c3": "catalog"})
        need(lambda: s.voters("c1") == VOTERS, 60, "three voters")
        s.load("east", "shop", {"a": bytes(1 << 20)})
        if not control:
            shell("fsfreeze", "-f", data)
        s.run("snapshot", "east:shop@meanwhile")
        time.sleep(25)  # A storage node's stalled disk counts after 20 s.

        status = s.status("east")
        allowed, why = s.attempt("node", "ok-to-stop", "east", "c2")
        saw = f"{leader()} leads; healthy: {status['healthy']}, problems: {status['problems']}"
        if not allowed:
            return not control and not status["healthy"], f"{saw}; ok-to-stop refuses: {why}"
        s.stop("c2")
        saved, reply = s.attempt("snapshot", "east:shop@later", timeout=70)
        return (
            saved,
            f"{saw}; ok-to-stop passes c2, and then a snapshot {'works' if saved else f'fails: {reply}'}",
        )
    finally:
        subprocess.run(["fsfreeze", "-u", data], capture_output=True)
        s.stop(*s.nodes)
        subprocess.run(["umount", data], capture_output=True)


enter_namespace()
main(trial)
