"""A guest that was on its way to a host when its drain began does not stay there."""

from pathlib import Path

from cluster import cluster
from real_guests import console, load, qemus, shown, vm
from verdict import CONTROL, conclude, need, until

HOSTS = "west-host-1", "west-host-2"


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "30mbit", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script="while sleep 0.2; do echo TICK; done"))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        job = c.run("move", "east:f", "west", "--live", "--max-pause", "30s", "--detach")["job"]

        def landing():
            lines = "".join(Path(f"/proc/{pid}/cmdline").read_text() for pid in qemus(c))
            return [host for host in HOSTS if host in lines]

        (host,) = need(landing, 120, "the destination's QEMU")
        if CONTROL:
            c.run("job", "wait", job)
        c.run("node", "drain", "west", host)
        c.run("job", "wait", job)

        def has_left():
            now = shown(c, "west:f", "a")
            return now["host"] != host and "TICK" in console(c, "west:f", "a")()

        left, now = until(has_left, 90, 0.5), shown(c, "west:f", "a")
        has_booted = "FLOCK-READY" in console(c, "west:f", "a")()
        return left and not has_booted, (
            f"{host} is draining, and the guest is {now['state']} on {now['host']}"
            f"{', after a boot' * has_booted}"
        )


conclude(check)
