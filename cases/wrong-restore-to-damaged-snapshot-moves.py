# Expected to fail: see the known issues in the README.
"""A flock that is set back to a snapshot that is listed as damaged is refused by `move`, as a clone of it is."""

import sys
import time
from pathlib import Path

from cluster import cluster, noise
from two_sites import attempt
from verdict import CONTROL


def test(c, control):
    old = noise(c.scratch / "a.raw", 8)
    c.load("east", "a", {"vm": {"d": old}}, "s1")
    c.load("east", "a", {"vm": {"d": noise(c.scratch / "b.raw", 8)}}, "s2")
    time.sleep(2)
    needle = old.read_bytes()[5 << 20 :][:64]
    for node in c.nodes("east", "storage"):
        for pack in Path(node["data_dir"], "store", "packs").iterdir():
            if (at := pack.read_bytes().find(needle)) >= 0:
                with open(pack, "r+b") as file:
                    file.seek(at)
                    file.write(bytes(64))
    if c.works("verify", "east:a@s1"):
        return 2, "the loss was not noticed"
    time.sleep(20)
    print("damaged:", c.run("status", "east")["damaged"])
    if control:
        c.run("launch", "east:a@s1", "--as", "b", "--disks-only")
    elif not c.works("restore", "east:a@s1"):
        return 0, "the restore was refused"
    name = "east:b" if control else "east:a"
    damaged = c.run("status", "east")["damaged"]
    _, error = attempt(c, "move", name, "west", "--disks-only", timeout=30)
    if error:
        return int("damaged" not in error), f"move: {error}"
    time.sleep(20)
    job = c.run("job", "ls", "west")["jobs"][0]
    return (
        1,
        f"status listed {damaged}; the move was handed over, and 20 s later is {job['state']} with depends_on_source={job['depends_on_source']}",
    )


try:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as running:
        code, last = test(running, CONTROL)
except RuntimeError as error:
    code, last = 2, f"set-up failed: {error}"
print(last)
sys.exit(code)
