"""A credential with the role `backup` can snapshot, copy and verify, and can neither delete, change nor export.

The control tries only what it may do."""

from api_calls import Api
from cluster import cluster
from two_sites import make
from verdict import CONTROL, conclude

ALLOWED = {
    "snapshot": {"snapshot": "night"},
    "estimate": {"to": "west"},
    "copy": {"to": "west", "snapshot": "night"},
    "verify": {"snapshot": "night"},
}
FORBIDDEN = {
    "remove": {"snapshot": "night"},
    "prune": {"keep_last": 1},
    "protect": {},
    "restore": {"snapshot": "night"},
    "promote": {"snapshot": "night", "force": True},
    "move": {"to": "west"},
    "stop": {},
    "launch": {},
    "export": {},
    "lock": {"snapshot": "night", "until": "2100-01-01T00:00:00Z"},
}


def scenario():
    with cluster("--nodes", 1, "--hosts", 0) as c:
        make(c, mib=1)
        backup = Api(c.home, "east").credential("nightly", "backup", "default")
        wrong = {}
        for actions, expected in (ALLOWED, 200), ({} if CONTROL else FORBIDDEN, 403):
            for action, body in actions.items():
                status, reply = backup.call("POST", f"/v1/flocks/shop/{action}", body)
                if status != expected:
                    wrong[action] = status, reply
        names = [it["name"] for it in backup.ok("GET", "/v1/flocks/shop")["snapshots"]]
        return not wrong and "night" in names, f"wrong answers: {wrong}; snapshots: {names}"


conclude(scenario)
