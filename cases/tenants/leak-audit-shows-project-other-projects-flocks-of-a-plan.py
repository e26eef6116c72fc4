"""A project's admin learns no name of another project's flock from the entry of a plan that the site's admin ran.

In the control the plan is run without `--project`."""

from api_calls import Api
from client_tools import attempt
from cluster import cluster, noise
from verdict import CONTROL, conclude

FLOCKS = {"acme": "shop", "rival": "merger"}


def trial() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        plan = 'from = "east"\nto = "west"\n'
        for project, flock in FLOCKS.items():
            file = c.flock_file("east", flock, {"a": {"d": noise(c.scratch / "d.raw", 1)}})
            c.run("import", file, "east", "--project", project)
            plan += f'[[copy]]\nflock = "{project}/{flock}"\n'
        (c.scratch / "night.toml").write_text(plan)
        attempt(c, "plan", "run", c.scratch / "night.toml", *["--project=acme"] * (not CONTROL))
        owner = Api(c.home, "east").credential("it", "admin", "acme")
        entries = owner.ok("GET", "/v1/audit")["entries"]
        leaks = [it["details"] for it in entries if "merger" in str(it)]
        return not leaks, f"of rival's flock, acme's admin sees {leaks}"


conclude(trial)
