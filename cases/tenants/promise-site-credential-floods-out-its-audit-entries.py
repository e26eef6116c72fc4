# Takes 4 minutes
"""An operator of the whole site cannot push the record of what it has just deleted out of the audit log."""

import json
from concurrent.futures import ThreadPoolExecutor

from api_calls import Api
from cluster import cluster
from two_sites import make
from verdict import CONTROL, SetUpFailed, conclude

CLIENTS = 32
# The log is trimmed to 50,000 entries, after one entry in about 500.
REQUESTS = 100 if CONTROL else 56_000


def scenario():
    with cluster("--nodes", 1, "--hosts", 0) as c:
        make(c, mib=1)
        operator = Api(c.home, "east").credential("ops", "operator")
        operator.ok("POST", "/v1/flocks/shop/remove", {})

        def is_recorded():
            return bool(c.run("audit", "east", "shop/remove", "--credential", "ops")["entries"])

        if not is_recorded():
            raise SetUpFailed("the deletion was never recorded")

        def flood(_):
            connection = operator.connect()
            headers = {"Authorization": f"Bearer {operator.token}"}
            for _ in range(REQUESTS // CLIENTS):
                connection.request("POST", "/v1/nothing", json.dumps({}), headers)
                connection.getresponse().read()

        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(flood, range(CLIENTS)))
        is_kept = is_recorded()
        return is_kept, f"after {REQUESTS} requests, the deletion is recorded: {is_kept}"


conclude(scenario)
