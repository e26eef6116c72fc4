"""A request that acts is in the audit log with its role or action, or is refused, also if it spells that as `{"admin": null}`."""

from api_calls import Api
from client_tools import SMALL
from cluster import cluster
from verdict import CONTROL, conclude


def check():
    with cluster(*SMALL) as c:
        east, seen, is_right = Api(c.home, "east"), [], True
        for path, key, word, rest in (
            ("/v1/credentials", "role", "admin", {"name": "viewer"}),
            ("/v1/nodes/east-host-1", "action", "force_remove", {}),
        ):
            status = east.call("POST", path, {key: word if CONTROL else {word: None}, **rest})[0]
            details = c.run("audit", "east", path)["entries"][-1]["details"]
            is_right &= (status == 400 and not CONTROL) or (status == 200 and word in details)
            seen.append(f"{key} {word} gave {status}, logged as {details!r}")
        return is_right, "; ".join(seen)


conclude(check)
