"""A project's admin sees who evacuated its flocks, also one that appeared meanwhile, and who set its quota. It sees no other project's flock."""

from api_calls import Api
from cluster import cluster, noise
from verdict import CONTROL, conclude, need


def trial() -> tuple[bool, str]:  # In the control the flocks are moved one by one.
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        admin = Api(c.home, "east")
        night, owner = admin.credential("night", "admin"), admin.credential("it", "admin", "acme")

        def load(project: str, name: str) -> None:
            file = c.flock_file("east", name, {"a": {"d": noise(c.scratch / "d.raw", 1)}})
            c.run("import", file, "east", "--project", project)
            if CONTROL:
                move = {"to": "west", "force": True, "keep_stopped": True}
                night.ok("POST", f"/v1/flocks/{name}/move?project={project}", move)

        def sees(words: str) -> bool:
            return bool(owner.ok("GET", f"/v1/audit?credential=night&text={words}")["entries"])

        c.run("job", "limits", "east", "--moves", 0)
        night.ok("POST", "/v1/projects/acme", {"quota": {"cpus": 7}})
        load("acme", "shop"), load("bank", "vault")
        if not CONTROL:
            night.ok("POST", "/v1/site/evacuate", {"to": "west", "force": True})
        load("acme", "late")
        need(lambda: c.run("job", "ls", "east", "--name", "late")["jobs"], 60, "the last move")
        seen = [name for name in ("shop", "late", "vault") if sees(f"{name}+force+to=west")]
        has_quota = CONTROL or sees("cpus=7")
        return seen == ["shop", "late"] and has_quota, f"it sees {seen}, and its quota: {has_quota}"


conclude(trial)
