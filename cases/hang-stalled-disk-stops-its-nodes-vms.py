# Expected to fail: see the README's known issues.
"""A node whose data disk stalls goes on serving its VMs, whose journals move to the other storage nodes.

Needs root and loop devices. The disk is stalled with fsfreeze, and its node has four processors.
In the control the guests begin to write only once the site knows that the disk has stalled."""

import os
import threading
import time

from cluster import uris
from nbd import Disk, NbdError
from storage_site import main
from verdict import enter_namespace, need, shell, until

VMS, CPUS = int(os.environ.get("VMS", 16)), int(os.environ.get("CPUS", 4))


def trial(s, control):
    s.mount_disk("both", 768)
    s.site("east", {"c": "catalog,link", "s1": "storage", "s2": "storage"}, apart=True)
    all_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(all_cpus)[-CPUS:])
    s.join("east", "both", "storage,host")
    os.sched_setaffinity(0, all_cpus)
    s.settle("east")
    image = os.urandom(1 << 16)
    s.load("east", "f", {f"vm{n}": image for n in range(VMS + 1)})
    *writers, reader = (
        Disk(uri, 200) for uri in uris(s.run("launch", "east:f", "--disks-only")).values()
    )
    answered = dict.fromkeys([*writers, reader], 0.0)

    def work(disk):
        try:
            while True:
                disk.read(0, 4096) if disk is reader else disk.write(0, os.urandom(4096))
                answered[disk] = time.monotonic()
                time.sleep(0.05)
        except (NbdError, OSError):
            pass

    def waiting(since):
        return [disk for disk, at in answered.items() if at < since]

    if control:
        shell("fsfreeze", "-f", s.data("both"))
        time.sleep(30)
    for disk in answered:
        threading.Thread(target=work, args=(disk,), daemon=True).start()
    need(lambda: not waiting(1), 30, "every guest's first request")
    if not control:
        shell("fsfreeze", "-f", s.data("both"))
    time.sleep(2)
    since = time.monotonic()
    until(lambda: not waiting(since), 45)
    stuck = waiting(since)
    return not stuck, (
        f"{len(stuck)} of {len(answered)} guests had no answer in {time.monotonic() - since:.0f} s; "
        f"among them the one that only reads: {reader in stuck}; "
        f"status: {s.attempt('status', 'east', timeout=30)[1]['problems']}"
    )


enter_namespace(own_network=False)
main(trial)
