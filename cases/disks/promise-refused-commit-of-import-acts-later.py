"""A refusal is final: a copy of the request that was held up at another node cannot act later.

The commit of an update is sent to a paused node, and then to another, which refuses it because the flock has been
launched. The guest writes, and is stopped. The first node then goes on. With --control it was sent nothing."""

import contextlib
import http.client
import json
import os
import signal

from api_calls import Api
from cluster import cluster
from hand_client import BLOCK, Import, one_vm, root
from nbd import Disk
from verdict import CONTROL, SetUpFailed, conclude


def image(upload, text):
    return one_vm(root(1 << 20, upload.span({0: text.ljust(BLOCK)})))


def check():
    with cluster("--nodes", 5, "--hosts", 1, "--link-nodes", 2) as c:
        api = Api(c.home, "east")
        first = Import(api, "shop")
        first.commit(image(first, b"first"))
        update = Import(api, "shop", update=True, request_id="update-1")
        commit = {"description": image(update, b"refused update"), "receipts": update.receipts}
        c.run("launch", "east:shop", "--disks-only")
        disk = Disk(c.disks("east:shop")[0])
        disk.write(0, b"guest's write".ljust(BLOCK))
        disk.flush()
        disk.close()

        headers = {"Authorization": f"Bearer {api.token}", "Content-Type": "application/json"}
        slow, pid = api.connect(node=1), c.nodes("east", "link")[1]["pid"]
        slow.request("GET", "/v1/whoami", headers=headers)
        slow.getresponse().read()
        os.kill(pid, signal.SIGSTOP)
        try:
            if not CONTROL:
                slow.request("POST", f"{update.path}/commit", json.dumps(commit), headers)
            status, refusal = api.call("POST", f"{update.path}/commit", commit)
            if status != 409:
                raise SetUpFailed(f"the commit got {status} {refusal}")
            api.ok("POST", "/v1/flocks/shop/stop", {})
        finally:
            os.kill(pid, signal.SIGCONT)
        if not CONTROL:
            with contextlib.suppress(OSError, http.client.HTTPException):
                slow.getresponse().read()
        c.run("launch", "east:shop", "--disks-only")
        now = Disk(c.disks("east:shop")[0]).read(0, BLOCK).strip().decode()
        return (
            now == "guest's write",
            f"after the refusal {refusal['error']!r}, the disk has: {now}",
        )


conclude(check)
