"""A running `freeze` guest whose host's run folder was emptied does not count as off: a snapshot must
fail, or hold a clean file system. With --control the folder stays."""

import shutil
import struct
from pathlib import Path

from cluster import cluster
from real_guests import console, kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need

UP = "until [ -e /dev/vport*p1 ] && pidof qemu-ga; do sleep 0.1; done; sleep 1; echo AGENT-UP"
NEEDS_RECOVERY = 4  # ext4 clears this feature while it is frozen.


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        guest = vm(c.scratch, "a", "flock=write", script=UP, agent=True, more="freeze = true")
        load(c, "east", "f", guest)
        try:
            uri = c.run("launch", "east:f")["vms"][0]["disks"][0]["nbd_uri"]
            said = console(c, "east:f", "a")
            need(lambda: "AGENT-UP" in said() and "FLOCK-WROTE" in said(), 120, "the guest")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            if not CONTROL:
                shutil.rmtree(Path(uri.split("socket=")[1]).parent)
            c.dev("start", host["name"])
            need(lambda: shown(c, "east:f", "a")["state"] in ("running", "stalled"), 60, "the host")
            writes = said().count("FLOCK-WROTE")
            need(lambda: said().count("FLOCK-WROTE") > writes + 1, 60, "the guest to write on")
            if not c.works("snapshot", "east:f@clean"):
                return not CONTROL, "no cut was saved"
            c.run("export", "east:f@clean", c.scratch / "out")
            with open(c.scratch / "out/a/root.raw", "rb") as image:
                (features,) = struct.unpack_from("<I", image.read(2048), 1024 + 0x60)
            is_clean = not features & NEEDS_RECOVERY
            return is_clean, f"the snapshot succeeded; its file system was frozen: {is_clean}"
        finally:
            kill_qemus(c)


conclude(check)
