# Expected to fail: see the known issues in the README.
"""The audit log must keep the names in a request that acted, and must list a POST that a valid token's role did not allow."""

import json
import os
import time

from api_calls import Api
from cluster import cluster
from verdict import (
    CONTROL,
    conclude,
)


def post(api, path, body, is_chunked):
    connection, data = api.connect(), json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {api.token}", "Content-Type": "application/json"}
    connection.request(
        "POST", path, iter([data]) if is_chunked else data, headers, encode_chunked=is_chunked
    )
    return connection.getresponse().status


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1) as c:
        site = Api(c.home, "east")
        viewer, tenant = (
            site.credential("viewer", "read-only"),
            site.credential("tenant", "operator", "acme"),
        )
        admin = site.credential("leaver", "admin")
        request = {
            "name": "spare",
            "role": "admin",
            "valid_for_s": None,
            "token": "fs1_" + os.urandom(24).hex(),
        }
        statuses = {
            "viewer": post(viewer, "/v1/flocks/shop/remove", {}, not is_control),
            "tenant": post(tenant, "/v1/flocks/shop/export?project=rival", {}, not is_control),
            "leaver": post(
                admin, "/v1/credentials", request if is_control else list(request.values()), False
            ),
        }
        if (statuses["viewer"], statuses["tenant"]) != (403, 403):
            raise RuntimeError(f"not refused: {statuses}")
        time.sleep(2)
        entries = {
            name: site.ok("GET", f"/v1/audit?credential={name}")["entries"] for name in statuses
        }
        details = [entry["details"] for entry in entries["leaver"]]
        is_named = statuses["leaver"] != 200 or any("spare" in text for text in details)
        saw = (
            f"entries for a read-only token's refused remove: {len(entries['viewer'])}, for a refused export from another project: "
            f"{len(entries['tenant'])}; a new admin credential got {statuses['leaver']}, with the details {details}"
        )
        return bool(entries["viewer"] and entries["tenant"] and is_named), saw


conclude(lambda: trial(CONTROL))
