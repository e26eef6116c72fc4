"""If a forced bounded move has fenced a paused host and is cancelled, a guest of its start hook runs again, or `show` says why not."""

import os
import signal
import time

from cluster import cluster
from hooked_guest import START, STATUS, STOP, log
from hooks import set_hooks
from real_guests import kill_qemus, load, qemus, shown, tiny, vm
from two_sites import attempt, snapshots
from verdict import CONTROL, conclude, need, until

SCRIPT = "while date > /mnt/now && sync; do echo SYNCED; sleep 0.5; done"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "1mbit", "--cache", "64MiB") as c:
        start, stop, status = (text.format(c.scratch, tiny()) for text in (START, STOP, STATUS))
        set_hooks(c, c.nodes("east", "host")[0], "east.", start=start, stop=stop, status=status)
        (host,) = c.nodes("east", "host")

        def writes(seconds):
            before = log(c, "east").count("SYNCED")
            return bool(until(lambda: log(c, "east").count("SYNCED") not in (0, before), seconds))

        try:
            load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "SYNCED" in log(c, "east"), 90, "the guest")
            if not CONTROL:
                os.kill(host["pid"], signal.SIGSTOP)
            flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
            job = c.run("move", "east:f", "west", *flags)["job"]
            need(lambda: len(snapshots(c, "east:f")) > 1, 120, "the first round")
            c.run("job", "cancel", job)
            os.kill(host["pid"], signal.SIGCONT)
            time.sleep(5)
            is_back, it = writes(30), shown(c, "east:f", "a")
            if not is_back:
                print(
                    "launch's error:", attempt(c, "launch", "east:f", "--disks-only")[1], writes(5)
                )
                print(
                    "stop's error:", attempt(c, "stop", "east:f", "--timeout", "10s")[1], qemus(c)
                )
            is_told = it["state"] != "serving" or bool(it.get("error"))
            return (
                is_back or is_told,
                f"it writes: {is_back}; {it['state']}, error {it.get('error')}",
            )
        finally:
            os.kill(host["pid"], signal.SIGCONT)
            kill_qemus(c)


conclude(check)
