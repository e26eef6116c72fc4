"""A request for a credential that was refused is refused again under its id, so a copy that was held up makes none."""

import os

from api_calls import Api
from client_tools import SMALL
from cluster import cluster
from verdict import CONTROL, SetUpFailed, conclude


def trial():
    with cluster(*SMALL) as c:
        east = Api(c.home, "east")
        east.credential("ops", "read-only")
        token = "fs1_" + os.urandom(24).hex()
        request = {"name": "ops", "role": "admin", "token": token, "request_id": "ticket-7"}
        if (status := east.call("POST", "/v1/credentials", request)[0]) != 409:
            raise SetUpFailed(f"a second credential of that name gave {status}")
        c.run("credential", "revoke", "east", "ops")
        if not CONTROL:
            status = east.call("POST", "/v1/credentials", request, node=1)[0]
        works = Api(c.home, "east", token).call("GET", "/v1/credentials")[0]
        return works == 401, f"the request's last copy gave {status}, and its token gives {works}"


conclude(trial)
