# Expected to fail: see the README's known issues.
# Takes 2 minutes
"""An admin of the whole site cannot push out of the audit log that it made a credential, or moved a flock by a plan."""

import json
from concurrent.futures import ThreadPoolExecutor

from api_calls import Api
from cluster import cluster
from two_sites import make
from verdict import CONTROL, SetUpFailed, conclude

CLIENTS = 32
# The log is trimmed to 50,000 entries, after one entry in about 500.
REQUESTS = 100 if CONTROL else 54_000


def trial():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        admin, jobs = Api(c.home, "east").credential("ops", "admin"), {}
        for name in "first", "hidden", "last":
            admin.credential(name, "admin")
            make(c, name, mib=1)
            steps = [{"flock": name, "move": {"to": "west", "keep_stopped": True}}]
            jobs[name] = admin.ok("POST", "/v1/plans", {"steps": steps})["job"]
            c.run("job", "wait", jobs[name])

        def unrecorded():
            deeds = {"the credential": "name=hidden", "the plan": jobs["hidden"]}
            return [it for it, word in deeds.items() if not c.run("audit", "east", word)["entries"]]

        if unrecorded():
            raise SetUpFailed("they were never recorded")

        def flood(_):
            connection = admin.connect()
            headers = {"Authorization": f"Bearer {admin.token}"}
            for _ in range(REQUESTS // CLIENTS):
                connection.request("POST", "/v1/nothing", json.dumps({}), headers)
                connection.getresponse().read()

        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(flood, range(CLIENTS)))
        gone = unrecorded()
        return not gone, f"after {REQUESTS} requests, the log has lost {gone}"


conclude(trial)
