# Expected to fail: see the known issues in the README.
"""A project's import whose map has data past the disk's end must be refused, or its copies must end, so that other projects' copies still run."""

import os
import time

from api_calls import Api
from cluster import cluster
from handmade_imports import Import, Refused, data_id
from verdict import (
    CONTROL,
    conclude,
)

SLOTS = 32  # The default of `site limits --copies`.


def load(api, flock, span):
    """An 8 MiB disk, which has the spans 0 and 1, with two blocks of data in `span`."""
    block, upload = os.urandom(8192), Import(api, flock)
    leaf = upload.leaf([(0, 2, data_id(block))], {data_id(block): block})
    upload.commit(8 << 20, upload.branch({span: leaf}))


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        site = Api(c.home, "east")
        acme, rival = (site.credential("ops", "operator", project) for project in ("acme", "rival"))
        load(rival, "shop", 1)
        try:
            for i in range(SLOTS):
                load(acme, f"odd{i}", 1 if is_control else 9)
        except Refused as refusal:
            return True, f"the import was refused: {refusal}"
        for i in range(SLOTS):
            acme.call("POST", f"/v1/flocks/odd{i}/copy", {"to": "west", "detach": True})
        time.sleep(5)
        job = rival.ok("POST", "/v1/flocks/shop/copy", {"to": "west"})
        for _ in range(2):
            job = rival.ok("GET", f"/v1/jobs/{job['job']}?wait_ms=45000")
        stalled = acme.ok("GET", "/v1/jobs?state=stalled")["jobs"]
        health = [c.run("status", name)["state"] for name in ("east", "west")]
        saw = f"another project's copy of 8 KiB is {job['state']} ({job['step']}); {len(stalled)} of acme's are stalled; status: {health}"
        return job["state"] == "done", saw


conclude(lambda: trial(CONTROL))
