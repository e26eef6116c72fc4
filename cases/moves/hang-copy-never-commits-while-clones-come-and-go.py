# Takes 2 minutes.
"""A copy whose data has all arrived ends soon, although two clients keep replacing some of its 1,000 clones."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from api_calls import Api
from cluster import cluster
from two_sites import make, snapshots
from verdict import CONTROL, SetUpFailed, conclude, wait_for

CLONES, CLIENTS, PATIENCE_S = 1000, 2, 60


def scenario():
    with (
        cluster("--nodes", 3, "--hosts", 2, "--link", "100mbit", "--cache", "128MiB") as c,
        ThreadPoolExecutor(6) as pool,
    ):
        make(c, mib=16)
        c.run("link", "cap", "east", "west", "100kbit")  # Stands in for a large flock.
        job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
        wait_for("the offer", lambda: c.run("job", "show", job)["offered"])
        api, enough = Api(c.home, "west"), threading.Event()

        def launch(n):
            api.ok(
                "POST",
                "/v1/flocks/shop/launch",
                {"as": f"c{n}", "snapshot": "base", "disks_only": True},
                node=n % 3,
            )

        def replace_clones(n):
            """One client, one request at a time, as a test farm replaces its machines."""
            count = 0
            while not CONTROL and not enough.wait(0.02):
                api.ok("POST", f"/v1/flocks/c{n}/stop", {})
                api.ok("POST", f"/v1/flocks/c{n}/remove", {})
                launch(n + CLONES)
                n, count = n + CLIENTS, count + 1
            return count

        def view():
            return c.run("job", "show", job)

        list(pool.map(launch, range(CLONES)))
        if view()["bytes_remaining"] == 0:
            raise SetUpFailed("the copy ended before the clones were launched")
        replacing = [pool.submit(replace_clones, n) for n in range(CLIENTS)]
        try:
            c.run("link", "cap", "east", "west", "off")
            wait_for("all data", lambda: view()["bytes_remaining"] == 0, 60, 0.5)
            began = time.time()
            while (seen := view())["state"] != "done" and time.time() < began + PATIENCE_S:
                time.sleep(0.5)
            waited, listed = time.time() - began, snapshots(c, "west:shop")
        finally:
            enough.set()
        replaced, began = sum(client.result() for client in replacing), time.time()
        c.run("job", "wait", job, timeout=40)
        return seen["state"] == "done", (
            f"{waited:.0f} s after its last byte the copy was `{seen['state']}` and west listed {listed}, with {replaced} "
            f"clones replaced; it ended {time.time() - began:.0f} s after the clients stopped"
        )


conclude(scenario)
