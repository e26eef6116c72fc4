"""An agent whose run folder was emptied boots no second guest on the disks of the one that still runs, and `stop --force`
ends that one. With --control the folder stays."""

import shutil
import time
from pathlib import Path

from cluster import cluster
from real_guests import console, kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            load(c, "east", "f", vm(c.scratch, "a", "flock=write"))
            uri = c.run("launch", "east:f")["vms"][0]["disks"][0]["nbd_uri"]
            said = console(c, "east:f", "a")
            need(lambda: "FLOCK-WROTE" in said(), 120, "the guest")
            first, (host,) = qemus(c), c.nodes("east", "host")
            c.kill(host)
            if not CONTROL:
                shutil.rmtree(Path(uri.split("socket=")[1]).parent)
            c.dev("start", host["name"])
            need(lambda: shown(c, "east:f", "a")["state"] in ("running", "stalled"), 60, "the host")
            time.sleep(3)
            if qemus(c) != first:
                return False, f"the VM has {len(qemus(c))} QEMUs"
            writes = said().count("FLOCK-WROTE")
            if not until(lambda: said().count("FLOCK-WROTE") > writes, 60):
                return False, "the guest writes no more"
            c.run("stop", "east:f", "--force")
            is_gone = bool(until(lambda: not qemus(c), 10))
            return is_gone, f"the guest went on alone; `stop --force` ended it: {is_gone}"
        finally:
            kill_qemus(c)


conclude(check)
