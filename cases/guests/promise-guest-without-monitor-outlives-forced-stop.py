"""A host that returns kills the guest that was stopped by force meanwhile, also if its run folder was
once emptied. With --control the folder stays."""

import shutil
from pathlib import Path

from cluster import cluster
from real_guests import console, kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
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
            c.kill(c.nodes("east", "host")[0])
            c.run("stop", "east:f", "--force")
            c.dev("start", host["name"])
            is_gone = bool(until(lambda: not qemus(c), 20))
            return is_gone, f"the host returned, and ended the guest: {is_gone}"
        finally:
            kill_qemus(c)


conclude(check)
