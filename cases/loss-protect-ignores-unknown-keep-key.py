# Expected to fail: see the known issues in the README.
"""A `protect` request with an unknown key under `keep` is refused, so a misspelt rule cannot prune what it was meant to keep."""

import time

from client_tools import SMALL, call
from cluster import cluster, noise, uris
from nbd import Disk
from verdict import (
    CONTROL,
    conclude,
)


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        c.load("east", "shop", {"db": {"root": noise(c.scratch / "a.raw", 1)}}, "monday")
        disk = Disk(uris(c.run("launch", "east:shop", "--disks-only"))["db", "root"])
        # The trigger: the rule is spelt as the `prune` route and the command line spell it.
        keep = {"last" if CONTROL else "keep_last": 100, "daily": 7}
        status, reply = call(
            c, "east", "/v1/flocks/shop/protect", {"to": "west", "every_s": 1, "keep": keep}
        )
        if status == 400 and not CONTROL:
            return True, f"refused: {reply['error']}"
        assert status == 200, reply
        seen: set[str] = set()
        for step in range(40):
            disk.write(0, bytes([step + 1]) * 4096)
            disk.flush()
            time.sleep(0.3)
            now = {snapshot["name"] for snapshot in c.run("show", "east:shop")["snapshots"]}
            seen |= now
        disk.close()
        said = f"keep={keep} got 200 as {reply['protection']['keep']}, and {len(seen - now)} of {len(seen) - 1} scheduled snapshots were deleted"
        return reply["protection"]["keep"]["last"] == 100 and seen == now, said


conclude(check)
