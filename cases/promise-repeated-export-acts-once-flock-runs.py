# Expected to fail: see the README's known issues.
"""An export of a stopped flock that is repeated under its request id takes no snapshot, though the flock has been launched since."""

from api_calls import Api
from cluster import cluster
from two_sites import block, make, put, snapshots
from verdict import CONTROL, conclude


def trial():  # In the control the flock runs from the start.
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        api, request = Api(c.home, "east"), ("POST", "/v1/flocks/shop/export", {"request_id": "x"})
        make(c, mib=1)
        if CONTROL:
            c.run("launch", "east:shop", "--disks-only")
        first = api.ok(*request)
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("later"))
        before, (status, again) = snapshots(c, "east:shop"), api.call(*request)
        added = set(snapshots(c, "east:shop")) - set(before)
        differs = status == 200 and again["description"] != first["description"]
        return (
            not added,
            f"the repeat made the snapshots {added or None}; its bytes differ: {differs}",
        )


conclude(trial)
