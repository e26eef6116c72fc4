"""Blocks that the destination holds do not cross the link again, even if the new disk has them in another order."""

import os

from cluster import cluster
from verdict import CONTROL, report


def main():
    import random

    with cluster("--nodes", 3, "--hosts", 1, "--link", "200mbit") as c:
        blocks = [os.urandom(4096) for _ in range(4096)]
        for name in ("one", "two"):
            (image := c.scratch / f"{name}.raw").write_bytes(b"".join(blocks))
            c.load("east", name, {"v": {"a": image}}, "s")
            before = c.link_bytes()
            c.run("copy", f"east:{name}@s", "west")
            share = (c.link_bytes() - before) / (16 << 20)
            if not CONTROL:
                random.shuffle(blocks)
        c.check("west:two@s", {"v": {"a": image}})
        return int(
            share > 0.15
        ), f"{share:.0%} of a disk crossed whose every block the destination held"


report(main)
