"""`site unpair --force` must give a lost site up, however many flocks had it as their standby.

This is the estate of docs/scale.md: 1,000 flocks with schedules of 15 s. No guest writes. The control
has the same flocks and stalled copies, with schedules of a day.
"""
# Takes 4 minutes

import time
from concurrent.futures import ThreadPoolExecutor

from api_calls import Api
from cluster import cluster
from two_sites import attempt, make
from verdict import CONTROL, conclude

NAMES, EVERY_S = [f"c{n}" for n in range(1000)], 86400 if CONTROL else 15


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 2) as c, ThreadPoolExecutor(8) as pool:
        make(c, mib=1)
        east = Api(c.home, "east")
        for node in c.dev("status")["nodes"]:
            if node["site"] == "west":
                c.kill(node)

        def launch(name: str) -> None:
            clone = {"as": name, "snapshot": "base", "disks_only": True}
            east.ok("POST", "/v1/flocks/shop/launch", clone)

        def protect(name: str) -> None:
            east.ok("POST", f"/v1/flocks/{name}/protect", {"to": "west", "every_s": EVERY_S})

        list(pool.map(launch, NAMES))
        list(pool.map(protect, NAMES))
        time.sleep(15)

        began = time.monotonic()
        _, error = attempt(c, "site", "unpair", "east", "west", "--force", timeout=200)
        took = time.monotonic() - began
        c.run("snapshot", "east:shop")
        other = time.monotonic() - began - took
        saw = f"failed after {took:.0f} s: {error}" if error else f"took {took:.1f} s"
        return not error, f"`site unpair --force` {saw}; a snapshot then took {other:.1f} s"


conclude(check)
