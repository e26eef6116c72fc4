# Expected to fail: see the README's known issues.
# Takes 2 minutes
"""A project's requests count toward its 10,000 a day, also if its client gives up on each before the answer."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from api_calls import Api
from cluster import cluster
from project_flock import import_as_acme
from verdict import CONTROL, SetUpFailed, conclude

CLIENTS, REQUESTS = 32, 16_000


def trial():  # In the control each client reads its answer.
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        import_as_acme(c)
        admin = Api(c.home, "east")
        script = admin.credential("script", "backup", "acme")
        c.dev("link", "set", "--rtt", "300ms")

        def ask(_):
            connection = script.connect()
            headers = {
                "Authorization": f"Bearer {script.token}",
                "Content-Type": "application/json",
            }
            body = json.dumps({"to": "nowhere" if CONTROL else "west"})
            connection.request("POST", "/v1/flocks/shop/estimate", body, headers)
            connection.getresponse().read() if CONTROL else time.sleep(0.05)
            connection.close()

        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(ask, range(REQUESTS)))
        count = len(admin.ok("GET", "/v1/audit?credential=script&limit=99999")["entries"])
        status, _ = script.call("POST", "/v1/flocks/shop/snapshot", {})
        if status == 200 and count < 14_000:
            raise SetUpFailed(f"only {count} requests were recorded")
        return status == 409, f"after {count} recorded requests, a snapshot was answered {status}"


conclude(trial)
