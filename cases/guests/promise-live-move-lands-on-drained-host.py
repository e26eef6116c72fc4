"""Once `node drain --wait` and `ok-to-stop` have said that a host is empty, no guest of a live move lands on it."""

import time
from pathlib import Path

from cluster import cluster, noise
from real_guests import console, load, qemus, shown, vm
from verdict import CONTROL, conclude, need

ENDED = ("done", "failed", "cancelled")


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "50mbit") as c:
        data = noise(c.scratch / "data.raw", 40)
        load(c, "east", "f", vm(c.scratch, "a", disks=f'{{ name = "data", image = "{data}" }}'))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 90, "the guest")
        # The control's move is the same, but boots the guest.
        c.run(
            "move",
            "east:f",
            "west",
            "--when",
            "complete",
            "--detach",
            *([] if CONTROL else ["--live", "--max-pause", "6s"]),
        )
        host = "west-host-1"
        if not CONTROL:

            def lines():
                return b"".join(Path(f"/proc/{pid}/cmdline").read_bytes() for pid in qemus(c))

            need(lambda: b"west-host-" in lines(), 60, "the destination's QEMU")
            host = "west-host-1" if b"west-host-1" in lines() else "west-host-2"
        drained = c.works("node", "drain", "west", host, "--wait", timeout=120)
        is_empty = drained and c.works("node", "ok-to-stop", "west", host)
        said = time.time()

        def job():
            return c.run("job", "ls", "east")["jobs"][0]

        need(lambda: job()["state"] in ENDED, 120, "the move")
        took = time.time() - said
        if job()["state"] != "done":
            return shown(c, "east:f", "a")[
                "state"
            ] == "running", f"the move ended with {job()['error']}"
        # Time for the site to move it on by itself.
        time.sleep(15)
        now = shown(c, "west:f", "a")
        return not (is_empty and now["host"] == host), (
            f"`drain --wait` and `ok-to-stop` of {host} {'succeeded' if is_empty else 'failed'}; the move ended "
            f"{took:.0f} s later, and the guest is {now['state']} on {now['host']}"
        )


conclude(check)
