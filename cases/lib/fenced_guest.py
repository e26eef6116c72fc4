"""A flock `f` with one real guest under hooks, whose disks a forced move can fence."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster, cluster
from hooked_guest import START, STATUS, STOP, log
from hooks import set_hooks
from real_guests import kill_qemus, load, shown, tiny, vm
from two_sites import snapshots
from verdict import need, until

SYNCING = "while date > /mnt/now && sync; do echo SYNCED; sleep 0.5; done"


def host(c: Cluster) -> dict:
    return c.nodes("east", "host")[0]


@contextmanager
def launched(script=SYNCING, ready="SYNCED", options="", disks="") -> Iterator[Cluster]:
    """Waits until `script` prints `ready`. QEMU gets `options` too, and the VM more `disks`."""
    nodes = "--nodes", 1, "--link-nodes", 1, "--hosts", 1
    with cluster(*nodes, "--link", "1mbit", "--cache", "64MiB") as c:
        start, stop, status = (text.format(c.scratch, tiny()) for text in (START, STOP, STATUS))
        set_hooks(
            c, host(c), "east.", start=f"{start.rstrip()} {options}\n", stop=stop, status=status
        )
        try:
            load(c, "east", "f", vm(c.scratch, "a", script=script, disks=disks))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: ready in log(c, "east"), 90, "the guest")
            yield c
        finally:
            os.kill(host(c)["pid"], signal.SIGCONT)
            kill_qemus(c)


def error(c: Cluster) -> str | None:
    return shown(c, "east:f", "a").get("error")


def writes(c: Cluster, seconds: float) -> bool:
    before = log(c, "east").count("SYNCED")
    return bool(until(lambda: log(c, "east").count("SYNCED") not in (0, before), seconds))


def fence(c: Cluster) -> None:
    """Pauses the host during a forced move, which is then cancelled."""
    pid = host(c)["pid"]
    os.kill(pid, signal.SIGSTOP)
    flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
    job = c.run("move", "east:f", "west", *flags)["job"]
    need(lambda: len(snapshots(c, "east:f")) > 1, 120, "the first round")
    c.run("job", "cancel", job)
    os.kill(pid, signal.SIGCONT)
    need(lambda: "destroy" in str(error(c)), 60, "the fence")
    time.sleep(5)


def restart_agent(c: Cluster) -> None:
    c.kill(host(c))
    c.dev("start", host(c)["name"])
    need(lambda: shown(c, "east:f", "a")["state"] == "serving", 60, "the agent")


def destroy(c: Cluster) -> None:
    kill_qemus(c)
    (c.scratch / "east.pid").unlink(missing_ok=True)
    time.sleep(1)
