"""A guest that has lost its monitor is shut down from inside and its QEMU is ended, as its error advises.
It stays off. With --control the run folder stays."""

import shutil
from pathlib import Path

from cluster import cluster
from real_guests import console, kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script="sleep 15; sync; poweroff -f"))
        try:
            uri = c.run("launch", "east:f")["vms"][0]["disks"][0]["nbd_uri"]
            said = console(c, "east:f", "a")
            need(lambda: "FLOCK-READY" in said(), 120, "the guest")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            if not CONTROL:
                shutil.rmtree(Path(uri.split("socket=")[1]).parent)
            c.dev("start", host["name"])
            need(lambda: shown(c, "east:f", "a")["state"] in ("running", "stalled"), 60, "the host")
            need(lambda: "Power down" in said(), 60, "the guest to power off")
            until(lambda: shown(c, "east:f", "a")["state"] == "off", 3)
            kill_qemus(c)
            has_booted = bool(until(lambda: "boot 2" in said(), 20))
            return not has_booted, f"it booted again with no launch: {has_booted}"
        finally:
            kill_qemus(c)


conclude(check)
