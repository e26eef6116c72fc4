"""With the link cut, a block that the destination holds is read at once, also while a larger read that covers it waits for a block that has not arrived."""

import os
import struct
import time

from cluster import cluster, noise, uris
from nbd import Disk
from verdict import (
    CONTROL,
    SetUpFailed,
    conclude,
    wait_for,
)

KIB, MIB = 1 << 10, 1 << 20


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 2, "--rtt", "10ms") as c:
        image = noise(c.scratch / "d.raw", 64)
        c.load("east", "f", {"vm": {"d": image}}, "first")
        c.run("copy", "east:f@first", "west")
        disk = Disk(uris(c.run("launch", "east:f", "--disks-only"))["vm", "d"])
        for mib in range(1, 64, 2):  # West holds the even MiBs, and lacks the odd ones.
            disk.write(mib * MIB, os.urandom(MIB))
        disk.flush()
        disk.close()
        c.dev("link", "set", "--link", "2mbit")
        c.run("move", "east:f", "west", "--disks-only", "--detach")

        def is_served():
            return (
                c.works("show", "west:f")
                and (c.run("show", "west:f")["vms"] or [{}])[0].get("state") == "serving"
            )

        wait_for("the disk", is_served, 90, 0.5)
        (uri,), old = c.disks("west:f"), image.read_bytes()
        reader, other = Disk(uri, 30), Disk(uri)
        for mib in range(0, 64, 4):  # Brings the map.
            reader.read(mib * MIB, 4096)
        c.dev("link", "cut")
        if not c.run("show", "west:f")["depends_on_source"]:
            raise SetUpFailed("the flock had arrived already")
        waits = []
        for mib in (61, 57, 53):
            held = mib * MIB - 128 * KIB
            # Another read waits for 128 KiB that have not arrived. But for the control, it also covers the 128 KiB before them.
            start = mib * MIB if CONTROL else held
            other.sock.sendall(
                struct.pack(">IHHQQI", 0x25609513, 0, 0, mib, start, mib * MIB + 128 * KIB - start)
            )
            time.sleep(0.3)
            began = time.time()
            try:
                if reader.read(held, 4096) != old[held : held + 4096]:
                    return False, "wrong bytes"
            except TimeoutError:
                reader = Disk(uri, 30)
            waits.append(time.time() - began)
        c.dev("link", "heal")
        return sorted(waits)[1] < 2, "reads of three blocks that west holds took " + ", ".join(
            f"{wait:.2f} s" for wait in waits
        )


conclude(scenario)
