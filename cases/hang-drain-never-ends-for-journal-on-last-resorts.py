# Expected to fail: see the README's known issues.
"""The drain of two storage nodes ends, also if two others paused meanwhile and guests keep writing.
In the control they pause one after the other."""

# Takes 2 minutes

import os
import signal
import threading
import time
from contextlib import suppress

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main

STORES = dict.fromkeys(["s1", "s2", "s3", "s4", "s5"], "storage")


def trial(s, control):
    s.site("east", {"c": "catalog,link", "h": "host", **STORES}, apart=True)
    # Each disk chooses its nodes at random.
    s.load("east", "f", {f"vm{n}": os.urandom(1 << 16) for n in range(32)})

    def write(disk):
        with suppress(NbdError, OSError):
            while True:
                disk.write(0, os.urandom(4096))
                time.sleep(0.5)

    for uri in uris(s.run("launch", "east:f", "--disks-only")).values():
        threading.Thread(target=write, args=(Disk(uri, 60),), daemon=True).start()
    for name in ("s4", "s5"):
        s.run("node", "drain", "east", name)
    time.sleep(1)
    for names in [["s1"], ["s2"]] if control else [["s1", "s2"]]:
        for name in names:
            s.signal(name, signal.SIGSTOP)
        time.sleep(6 if control else 20)
        for name in names:
            s.signal(name, signal.SIGCONT)
        time.sleep(4)
    drained, reply = s.attempt("node", "drain", "east", "s5", "--wait", timeout=75)
    status = s.status("east")
    return drained, (
        f"drain --wait: {reply}; status: {status['state']}, rebalancing: {status['rebalancing']}; "
        f"remove: {s.attempt('node', 'remove', 'east', 's5')[1]}"
    )


main(trial)
