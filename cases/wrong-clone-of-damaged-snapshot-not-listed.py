# Expected to fail: see the known issues in the README.
"""A clone of a snapshot that is known to lack a chunk is refused, or else listed under `damaged` and refused by `move`."""

import time
from pathlib import Path

from cluster import noise
from lose_chunks import main


def test(c, control):
    image = noise(c.scratch / "a.raw", 8)
    c.load("east", "a", {"vm": {"d": image}}, "s1")
    time.sleep(2)

    def lose_a_chunk():
        needle = image.read_bytes()[5 << 20 :][:64]
        for node in c.nodes("east", "storage"):
            for pack in Path(node["data_dir"], "store", "packs").iterdir():
                if (at := pack.read_bytes().find(needle)) >= 0:
                    with open(pack, "r+b") as file:
                        file.seek(at)
                        file.write(bytes(64))
        if c.works("verify", "east:a@s1"):
            return False
        time.sleep(4)
        c.run("gc", "east")
        time.sleep(4)
        return "default/a@s1" in c.run("status", "east")["damaged"]

    # The control makes the clone before the loss, and the test after it.
    if not control and not lose_a_chunk():
        return 2, "the loss was not noticed"
    if not c.works("launch", "east:a@s1", "--as", "b", "--disks-only"):
        return 0, "the clone was refused"
    c.run("stop", "east:b")
    if control and not lose_a_chunk():
        return 2, "the loss was not noticed"
    c.run("rm", "east:a", "--yes")  # as `status` advises
    time.sleep(4)
    warnings = c.run("gc", "east")["warnings"]
    time.sleep(15)
    damaged = c.run("status", "east")["damaged"]
    moved = c.works("move", "east:b", "west", "--disks-only", timeout=30)
    saw = f"gc warns {warnings}; status lists damaged={damaged}; move of the clone {'was handed over' if moved else 'was refused'}"
    if moved:
        time.sleep(15)
        job = c.run("job", "ls", "west")["jobs"][0]
        saw += f", and 15 s later its job is {job['state']} with depends_on_source={job['depends_on_source']}"
    return int(moved or "default/b" not in damaged), saw


main(test)
