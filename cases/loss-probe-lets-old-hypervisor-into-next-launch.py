# Expected to fail: see the known issues in the README.
"""If a hypervisor has not come back since an agent restart, `stop` fails or retires its socket, also when another client has looked at the disk meanwhile."""

import os
import subprocess
import time

from cluster import uris
from nbd import Disk
from reconnecting_qemu import Hypervisor
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.load("east", "f", {"v": os.urandom(1 << 20)})
    old_uri = uris(s.run("launch", "east:f", "--disks-only"))["v", "root"]
    old = Hypervisor(old_uri)
    try:
        if not old.write(1):
            raise SetUpFailed("the first hypervisor could not write")
        s.stop(
            "h1", how=15
        )  # As `systemctl restart` does. An idle QEMU dials again at its next request.
        s.start("h1")
        if not until(lambda: s.run("show", "east:f")["vms"][0]["state"] == "serving", 30):
            raise SetUpFailed("the disk was not served again")
        if not control:
            subprocess.run(["qemu-img", "info", old_uri], check=True, capture_output=True)
        began = time.time()
        stopped, why = s.attempt("stop", "east:f")
        took = f"`stop` took {time.time() - began:.0f} s"
        if not stopped:
            return True, f"`stop` was refused: {why}"
        new = Disk(uris(s.run("launch", "east:f", "--disks-only"))["v", "root"])
        new.write(0, b"\2" * 4096)
        new.flush()
        acknowledged = old.write(3)
        if acknowledged or new.read(0, 4096) != b"\2" * 4096:
            return (
                False,
                f"{took} and kept the socket; the old QEMU's write was acknowledged, and the next launch's flushed block now reads {new.read(0, 2)}",
            )
        return True, f"{took}, and the old QEMU was kept out of the next launch"
    finally:
        old.close()


main(trial)
