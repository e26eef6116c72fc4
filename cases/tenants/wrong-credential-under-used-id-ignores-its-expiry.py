"""A token that `credential create --valid-for 1s` gives stops working, or the command fails.

The operator has first made that credential with no expiry, under the same request id. An id stands for the
whole request, so the second command is no repeat. With --control it has another id."""

import time

from api_calls import Api
from cluster import cluster
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        create = ["credential", "create", "east", "visitor", "--role", "admin", "--request-id"]
        c.run(*create, "ticket-7")
        try:
            made = c.run(*create, "ticket-8" if CONTROL else "ticket-7", "--valid-for", "1s")
        except RuntimeError as error:
            return True, f"refused: {error}"
        time.sleep(3)
        status, reply = Api(c.home, "east", made["token"]).call("GET", "/v1/whoami")
        return status == 401, f"after 3 s, the token that was made for 1 s got {status} {reply}"


conclude(check)
