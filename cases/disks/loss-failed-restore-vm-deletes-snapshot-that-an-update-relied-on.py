"""`import --update` leaves the writes that it replaces in a snapshot, and only `rm` deletes that.

A link node pauses while its `restore --vm b` waits for its cut. The flock is stopped, updated and launched. The
update saves nothing, since that cut holds VM a's writes. The node then goes on, and its restore fails. With
--control there is no restore."""

import contextlib
import http.client
import json
import os
import signal

from api_calls import Api
from cluster import cluster
from two_sites import block, exported, jobs, make, put, snapshots
from verdict import CONTROL, conclude, need

WRITTEN = block("flushed by the guest")


@contextlib.contextmanager
def paused(node):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


def check():
    with cluster("--nodes", 5, "--hosts", 1, "--link-nodes", 2) as c:
        make(c, mib=1, vms=["a", "b"])
        c.run("launch", "east:shop", "--vm", "a", "--disks-only")
        put(c, "east:shop", WRITTEN)
        api, (host,) = Api(c.home, "east"), c.nodes("east", "host")
        slow, link, earlier = api.connect(node=1), c.nodes("east", "link")[1], len(jobs(c, "east"))
        headers = {"Authorization": f"Bearer {api.token}", "Content-Type": "application/json"}
        request = {"change": {"restore_vms": {"snapshot": "base", "vms": ["b"]}}, "request_id": "r"}
        with contextlib.ExitStack() as pause:
            # The host is paused only to widen the moment.
            with paused(host):
                if not CONTROL:
                    slow.request("POST", "/v1/flocks/shop/change", json.dumps(request), headers)
                    need(lambda: len(jobs(c, "east")) > earlier, 30, "the restore's cut to begin")
                pause.enter_context(paused(link))
            need(lambda: CONTROL or len(snapshots(c, "east:shop")) > 1, 90, "the cut")
            c.run("stop", "east:shop")
            make(c, mib=1, vms=["a", "b"], snapshot="update")
            c.run("launch", "east:shop", "--disks-only")
            before = snapshots(c, "east:shop")
        if not CONTROL:
            with contextlib.suppress(OSError, http.client.HTTPException):
                print("the restore:", slow.getresponse().read().decode())
        after = snapshots(c, "east:shop")
        holders = [it for it in after if exported(c, f"east:shop@{it}").startswith(WRITTEN)]
        return bool(holders), f"of {before}, {after} are left; the flushed write is in {holders}"


conclude(check)
