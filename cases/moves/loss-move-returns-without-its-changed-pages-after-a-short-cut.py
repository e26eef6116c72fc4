"""After `move` returns, only blocks that changed since the shared snapshot become holes (docs/salvage.md).

The link is cut once the flock runs at the destination, and heals. `move` then succeeds at the source, which is lost only
afterwards. In the control the link is not cut until `move` has returned."""

import os
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from salvaged import BLOCK, MIB, check_export, connect
from two_sites import attempt
from verdict import CONTROL, conclude, need, until

SIZE, WRITERS = 64 * MIB, 8
CHANGED = range(0, SIZE // BLOCK, 2)


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        truth, image = bytearray(os.urandom(MIB) * (SIZE // MIB)), c.scratch / "image"
        image.write_bytes(truth)
        c.load("east", "f", {"a": {"d": image}}, "base")
        c.run("copy", "east:f@base", "west")
        c.run("launch", "east:f", "--disks-only")

        def write(first: int) -> None:
            with connect(c, "east:f") as disk:
                for at in CHANGED[first::WRITERS]:
                    data = os.urandom(512).ljust(BLOCK, b".")
                    truth[at * BLOCK : (at + 1) * BLOCK] = data
                    disk.write(at * BLOCK, data)
                disk.flush()

        def west_says_launched() -> bool:
            jobs = c.run("job", "ls", "west")["jobs"]
            return any(job["launched"] for job in jobs if job["kind"] == "move")

        with ThreadPoolExecutor(WRITERS) as pool:
            list(pool.map(write, range(WRITERS)))
            c.dev("link", "set", "--rtt", "10ms", "--link", "256kbit")
            move = pool.submit(attempt, c, "move", "east:f", "west", "--force", timeout=300)
            need(lambda: c.run("show", "west:f")["state"] == "running", 120, "the hand-over")
            if not CONTROL:
                c.dev("link", "cut")
                until(west_says_launched, 30, 0.5)
                c.dev("link", "heal")
            _, error = move.result()
        if error:
            return not CONTROL, f"the move failed: {error}"
        c.dev("link", "cut")
        c.run("salvage", "west:f", "--force", timeout=300)
        missing = check_export(c, "west:f", truth)
        holes = {at for start, end in missing for at in range(start // BLOCK, end // BLOCK)}
        unchanged = holes.difference(CHANGED)
        return not unchanged, f"`move` succeeded, and {len(unchanged)} unchanged blocks are holes"


conclude(check)
