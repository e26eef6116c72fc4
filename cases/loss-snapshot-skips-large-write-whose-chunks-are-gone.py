# Expected to fail: see the README's known issues.
"""A snapshot that is acknowledged after two disks were replaced reads back, if the host ran throughout and still
had every write since its last fold. The site may also refuse it.

With PAUSE=1 the host is paused until the site has looked for damage, and `status` then stays `ok`.
In the control the guest writes the same bytes 128 KiB at a time."""

import os
import shutil
import signal
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import Refused, SetUpFailed, until

MIB = 1 << 20
STORES = ["s1", "s2", "s3"]
PAUSE = "PAUSE" in os.environ


def trial(s, control):
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")}, True)
    s.load("east", "f", {"vm": os.urandom(8 * MIB)})
    s.settle("east")
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 30)
    s.stop("s3")  # It is rebooting.
    truth, step, began = os.urandom(8 * MIB), 128 << 10 if control else 2 * MIB, time.monotonic()
    for at in range(0, len(truth), step):
        disk.write(at, truth[at : at + step])
    disk.flush()

    if PAUSE:
        s.signal("h", signal.SIGSTOP)
    s.stop("s1", "s2")
    if time.monotonic() - began > 25:
        raise SetUpFailed("the writes may have been folded already")
    for name in ("s1", "s2"):
        shutil.rmtree(s.home / name / "data")
        (s.home / name / "data").mkdir()
    for name in STORES:
        s.start(name)
    if PAUSE:
        time.sleep(3)
        s.signal("h", signal.SIGCONT)
    until(lambda: all(node["up"] for node in s.status("east")["nodes"]), 15)
    time.sleep(2)

    saved, reply = s.attempt("snapshot", "east:f@after")
    if not saved:
        return not control, f"the snapshot was refused: {reply}"
    time.sleep(3)
    status = s.status("east")
    said = f"the snapshot was saved, status was {status['state']} with {status['problems']}, and"
    try:
        is_whole = s.export("east:f@after") == {"vm": truth}
    except Refused as error:
        return False, f"{said} its export failed: {error}"
    return is_whole, f"{said} it reads back: {is_whole}"


main(trial)
