"""The role `backup` can take a snapshot, however its HTTP client frames the request.

It sends the body `{}` with `Transfer-Encoding: chunked`, as Node.js does after `write`, and Go for a stream.
With --control it sends `Content-Length`."""

from api_calls import Api
from cluster import cluster, noise
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        c.load("east", "shop", {"db": {"d": noise(c.scratch / "d.raw", 1)}}, "first")
        backup = Api(c.home, "east").credential("nightly", "backup")
        headers = {"Authorization": f"Bearer {backup.token}", "Content-Type": "application/json"}
        connection, body = backup.connect(), b"{}" if CONTROL else iter([b"{}"])
        connection.request("POST", "/v1/flocks/shop/snapshot", body, headers)
        reply = connection.getresponse()
        return reply.status == 200, f"the snapshot got {reply.status} {reply.read().decode()}"


conclude(check)
