# Expected to fail: see the known issues in the README.
"""Whoever holds a revoked token must not be able to work out the token that replaced it, even if that was created with a known --request-id."""

from api_calls import Api
from cluster import cluster
from handmade_imports import blake3, varint
from verdict import CONTROL, conclude

REQUEST_ID = "rotate-1"


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1) as c:
        old = Api(c.home, "east")
        flags = [] if is_control else ["--request-id", REQUEST_ID]
        new = Api(
            c.home,
            "east",
            c.run("credential", "create", "east", "admin2", "--role", "admin", *flags)["token"],
        )
        new.ok("POST", "/v1/credentials/admin/revoke", {})
        if old.call("GET", "/v1/whoami")[0] != 401:
            return False, "a revoked token still works"
        seed = b"".join(
            varint(len(part)) + part.encode() for part in (f"Bearer {old.token}", REQUEST_ID)
        )
        derived = blake3(seed, blake3(b"flockshift 2027 new api token", mode=32), mode=64)
        status, reply = Api(c.home, "east", "fs1_" + derived[:24].hex()).call("GET", "/v1/whoami")
        return (
            status == 401,
            f"a token worked out from the revoked one and {REQUEST_ID!r} got {status}, as {reply.get('name')}",
        )


conclude(lambda: trial(CONTROL))
