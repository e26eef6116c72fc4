"""A `freeze = true` guest is thawed once its cut is made, and does not stay frozen while the snapshot of its arriving flock waits for a cut link."""

import threading
import time

from cluster import cluster, noise
from real_guests import console, load, vm
from two_sites import attempt
from verdict import CONTROL, SetUpFailed, conclude, need

# Writes one sector of the second disk each second, as a database's log does.
SCRIPT = """exec 3<>/dev/vdb; blockdev --setbsz 512 /dev/vdb; n=98001
while dd if=/dev/urandom of=/dev/vdb bs=512 count=1 seek=$n conv=notrunc,fsync 2> /dev/null; do echo SECTOR-$n; n=$((n - 608)); sleep 1; done"""


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link-nodes", 1) as c:
        data = f'{{ name = "data", image = "{noise(c.scratch / "data.raw", 48)}" }}'
        load(
            c, "west", "seed", vm(c.scratch, "a", "flock=write", SCRIPT, agent=True)
        )  # So that west has all that it boots from.
        load(
            c,
            "east",
            "f",
            vm(
                c.scratch,
                "a",
                "flock=write",
                SCRIPT,
                agent=True,
                disks=data,
                more="" if CONTROL else "freeze = true",
            ),
        )
        c.dev("link", "set", "--link", "3mbit")
        c.run("move", "east:f", "west")
        log = console(c, "west:f", "a")
        need(lambda: "FLOCK-WROTE 10" in log() and log().count("SECTOR-") > 3, 90, "the guest")
        c.dev("link", "cut")
        sectors = log().count("SECTOR-")
        need(lambda: log().count("SECTOR-") > sectors + 3, 30, "writes with the link cut")
        if not c.run("show", "west:f")["depends_on_source"]:
            raise SetUpFailed("the flock had arrived already")
        outcome = []
        snapshot = threading.Thread(
            target=lambda: outcome.append(
                attempt(c, "snapshot", "west:f")[1] or "the snapshot was saved"
            )
        )
        snapshot.start()
        began = moved = time.time()
        count, longest = 0, 0.0
        while time.time() - began < 30:
            longest = max(longest, time.time() - moved)
            if count != (count := log().count("FLOCK-WROTE")):
                moved = time.time()
            time.sleep(0.1)
        c.dev("link", "heal")
        c.dev("link", "set", "--link", "1gbit")
        snapshot.join()
        return (
            longest < 10,
            f"the guest could not write for {longest:.1f} s; once the link had healed: {outcome[0]}",
        )


conclude(check)
