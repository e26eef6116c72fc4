# Expected to fail: see the README's known issues.
"""The audit log names the flock that a plan moved, and its project's admin sees that entry."""

from api_calls import Api
from cluster import cluster
from project_flock import import_as_acme
from verdict import CONTROL, conclude


def trial():  # In the control the same move is asked for without a plan.
    def moves(api, query=""):
        entries = api.ok("GET", f"/v1/audit?credential=night{query}")["entries"]
        return [f"{it['path']} {it['details']}" for it in entries]

    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        import_as_acme(c)("launch", "east:shop", "--disks-only")
        admin = Api(c.home, "east")
        night, owner = (
            admin.credential("night", "operator"),
            admin.credential("it", "admin", "acme"),
        )
        move = {"to": "west", "force": True}
        if CONTROL:
            job = night.ok("POST", "/v1/flocks/shop/move?project=acme", move)
        else:
            steps = [{"flock": "shop", "move": move}]
            job = night.ok("POST", "/v1/plans?project=acme", {"steps": steps})
        c.run("job", "wait", job["job"])
        by_name, for_owner = moves(admin, "&text=shop"), moves(owner)
        return bool(by_name and for_owner), (
            f"acme's shop was moved by force. The log has {moves(admin)}; "
            f"a search for shop finds {len(by_name)}, and acme's admin sees {len(for_owner)}"
        )


conclude(trial)
