# Expected to fail: see the known issues in the README.
"""A request whose body arrives after its token was revoked must be refused, so a revoked admin cannot give itself a new credential."""

import json
import os
import time

from api_calls import Api
from cluster import cluster
from verdict import (
    CONTROL,
    conclude,
)

HELD_S = 40  # Longer than any of the API's timeouts for an idle client. A space every 10 s keeps the request open.


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1) as c:
        leaver = Api(c.home, "east").credential("leaver", "admin")
        token = "fs1_" + os.urandom(24).hex()
        body = json.dumps({"name": "spare", "role": "admin", "token": token}).encode()
        spaces = 0 if is_control else HELD_S // 10

        def begin():
            connection = leaver.connect()
            connection.putrequest("POST", "/v1/credentials")
            connection.putheader("Authorization", f"Bearer {leaver.token}")
            connection.putheader("Content-Type", "application/json")
            connection.putheader("Content-Length", str(spaces + len(body)))
            connection.endheaders()
            return connection

        held = None if is_control else begin()
        time.sleep(2)
        c.run("credential", "revoke", "east", "leaver")
        if leaver.call("GET", "/v1/whoami")[0] != 401:
            return False, "a revoked token still answers whoami"
        held = held or begin()
        try:
            for _ in range(spaces):
                held.send(b" ")
                time.sleep(10)
            held.send(body)
            status = held.getresponse().status
        except OSError as error:
            status = repr(error)
        backup = Api(c.home, "east", token).call("GET", "/v1/backup")[0]
        saw = f"{10 * spaces} s after its revocation, the token's request for a new admin got {status}, and the new token's backup got {backup}"
        return backup == 401, saw


conclude(lambda: trial(CONTROL))
