# Expected to fail: see the known issues in the README.
"""A lost chunk is fetched from a paired site that holds it, also when that site has it in an earlier snapshot only."""

import os
import time

from cluster import noise
from lose_chunks import damaged_after, lose, main


def test(c, control):
    image = noise(c.scratch / "a.raw", 16)
    vms = {"vm": {"d": image}}
    c.load("east", "a", vms, "monday")
    c.run("copy", "east:a@monday", "west")
    data = bytearray(image.read_bytes())
    data[:4096] = os.urandom(4096)  # the only change
    image.write_bytes(data)
    c.load("east", "a", vms, "tuesday")
    if control:
        c.run("copy", "east:a@tuesday", "west")
    c.run("rm", "east:a@monday", "--yes")
    time.sleep(2)

    if lose(c, "east", bytes(data[10 << 20 :][:32])) != 3:  # an unchanged chunk, which west has
        return 2, "the chunk was not on three nodes"
    if c.works("verify", "east:a@tuesday") or not c.works("verify", "west:a@monday"):
        return 2, "the loss was not as planned"
    damaged = damaged_after(c, "east", 60)
    if damaged or not c.works("verify", "east:a@tuesday"):
        return 1, f"west holds the lost chunk, and after 60 s east still lists {damaged} as damaged"
    c.check("east:a@tuesday", vms)
    return 0, "the chunk was fetched from west"


main(test)
