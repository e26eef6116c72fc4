"""Only what is given changes, so a request that says not to end the schedule does not end it.

In the control each request has a priority too."""

import time

from api_calls import Api
from cluster import cluster
from two_sites import make
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        make(c, "f", 1)
        ended = []
        for body in {"off": False}, {"no_standby": False}, {"may_delete": True}:
            c.run("protect", "east:f", "west", "--every", "1h")
            sent = {**body, "priority": "normal"} if CONTROL else body
            Api(c.home, "east").call("POST", "/v1/flocks/f/protect", sent)
            time.sleep(0.2)
            if not c.run("show", "east:f")["protection"]:
                ended.append(body)
        return not ended, f"these ended the schedule: {ended}"


conclude(check)
