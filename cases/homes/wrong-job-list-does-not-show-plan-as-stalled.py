"""`job ls --state stalled` lists a job that `job show` calls stalled.

A project may have one job, and that waits for a guest. Its plan therefore cannot begin its copy. With --control
it may have two."""

from api_calls import Api
from cluster import cluster
from hand_client import Import, one_vm, root
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        c.run("project", "set", "east", "acme", "--jobs", 2 if CONTROL else 1)
        acme = Api(c.home, "east").credential("ops", "operator", "acme")
        for flock in "shop", "mail":
            Import(acme, flock).commit(one_vm(root(1 << 20)))
        acme.ok("POST", "/v1/flocks/shop/launch", {})
        acme.ok("POST", "/v1/flocks/shop/move", {"to": "west", "timeout_s": 3600})
        steps = [{"flock": "mail", "copy": {"to": "west"}}]
        plan = acme.ok("POST", "/v1/plans", {"steps": steps})["job"]

        def shown():
            return acme.ok("GET", f"/v1/jobs/{plan}")["state"]

        def listed(query=""):
            return {it["job"]: it["state"] for it in acme.ok("GET", f"/v1/jobs{query}")["jobs"]}

        need(lambda: shown() != "running", 60, "the plan to stall or end")
        agree = until(lambda: plan in listed(f"?state={shown()}"), 20)
        return bool(agree), f"the plan is shown as {shown()}, and listed as {listed()[plan]}"


conclude(check)
