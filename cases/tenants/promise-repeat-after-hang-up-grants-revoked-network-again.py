"""A request that is repeated with the same id does not act again.

A client grants a network, and hangs up before the answer. If the grant has taken effect, an admin revokes it. The
client then repeats its request, which must not bring the grant back. The moment of the hang-up is steered towards
that of the grant. With --control the client waits for each answer."""

import json
import time

from api_calls import Api
from cluster import cluster
from verdict import CONTROL, SetUpFailed, conclude

PATH = "/v1/networks/public"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        api, delay_s, revoked = Api(c.home, "east"), 0.005, 0
        headers = {"Authorization": f"Bearer {api.token}", "Content-Type": "application/json"}
        api.ok("POST", PATH, {"change": {"set": {"bridge": "br0"}}})

        def is_granted(project):
            return project in api.ok("GET", "/v1/networks")["networks"][0]["projects"]

        for n in range(200):
            project = f"acme{n}"
            grant = {"project": project, "mac_prefix": f"52:54:{n:02x}"}
            request = {"change": {"grant": grant}, "request_id": f"grant-{n}"}
            connection = api.connect()
            connection.request("POST", PATH, json.dumps(request), headers)
            connection.getresponse() if CONTROL else time.sleep(delay_s)
            connection.close()
            time.sleep(0.05)
            if not is_granted(project):
                delay_s *= 1.2
                continue
            delay_s, revoked = delay_s / 1.2, revoked + 1
            api.ok("POST", PATH, {"change": {"revoke": {"project": project}}})
            api.call("POST", PATH, request)
            if is_granted(project):
                return False, f"repeat number {revoked} granted the revoked network again"
        if not revoked:
            raise SetUpFailed("no grant took effect")
        return True, f"none of {revoked} repeats acted again"


conclude(check)
