"""Once a cut-off guest has been destroyed and launched, `show` no longer says to destroy it, also if an idle reader was cut off too."""

import os
import signal
import time

from cluster import cluster
from hooked_guest import START, STOP, log
from hooks import set_hooks
from nbd import Disk
from real_guests import kill_qemus, load, shown, tiny, vm
from two_sites import snapshots
from verdict import CONTROL, conclude, need, until

SCRIPT = "while date > /mnt/now && sync; do echo SYNCED; sleep 0.5; done"


def check():
    with cluster(
        "--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--link", "1mbit", "--cache", "64MiB"
    ) as c:
        start, stop = (text.format(c.scratch, tiny()) for text in (START, STOP))
        set_hooks(c, c.nodes("east", "host")[0], "east.", start=start, stop=stop)
        (host,) = c.nodes("east", "host")

        def writes(seconds):
            before = log(c, "east").count("SYNCED")
            return bool(until(lambda: log(c, "east").count("SYNCED") not in (0, before), seconds))

        try:
            load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "SYNCED" in log(c, "east"), 90, "the guest")
            reader = Disk(c.disks("east:f")[0])
            if CONTROL:
                reader.close()
            os.kill(host["pid"], signal.SIGSTOP)
            flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
            job = c.run("move", "east:f", "west", *flags)["job"]
            need(lambda: len(snapshots(c, "east:f")) > 1, 120, "the first round")
            c.run("job", "cancel", job)
            os.kill(host["pid"], signal.SIGCONT)
            time.sleep(5)
            kill_qemus(c)
            (c.scratch / "east.pid").unlink()
            time.sleep(1)
            c.run("launch", "east:f", "--disks-only")
            is_back, it = writes(20), shown(c, "east:f", "a")
            return is_back and not it.get(
                "error"
            ), f"it writes: {is_back}; error: {it.get('error')}"
        finally:
            os.kill(c.nodes("east", "host")[0]["pid"], signal.SIGCONT)
            kill_qemus(c)


conclude(check)
