# Expected to fail: see the known issues in the README.
"""Importing the same images again, as `status` advises, mends a snapshot that `import --update` made."""

import os
import time

from cluster import noise
from lose_chunks import damaged_after, lose, main


def test(c, control):
    image = noise(c.scratch / "a.raw", 16)
    vms = {"vm": {"d": image}}
    if not control:
        c.load("east", "a", vms, "monday")
    data, block = bytearray(image.read_bytes()), os.urandom(4096)
    data[5 << 20 : (5 << 20) + 4096] = block
    image.write_bytes(data)
    c.load("east", "a", vms, "tuesday")  # with --update, unless this is the control
    time.sleep(2)

    if lose(c, "east", block[:32]) != 3 or c.works("verify", "east:a@tuesday"):
        return 2, "the loss was not as planned"
    time.sleep(4)
    c.load("east", "other", vms, "again")
    c.load("east", "a", vms, "again")
    damaged = damaged_after(c, "east", 30)
    if damaged or not c.works("verify", "east:a@tuesday"):
        return (
            1,
            f"the same image was imported under two names, and after 30 s east still lists {damaged} as damaged",
        )
    return 0, "the import mended the snapshot"


main(test)
