"""A drain that fails because the only other host is down says so, and not that the hosts lack memory.

In the control that host is up, and takes the guest."""

from cluster import cluster
from real_guests import console, kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 2, "--cache", "64MiB") as c:
        try:
            load(c, "east", "f", vm(c.scratch, "a"))
            c.run("launch", "east:f")
            need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 180, "the guest")
            host = shown(c, "east:f", "a")["host"]
            (other,) = (it for it in c.nodes("east", "host") if it["name"] != host)
            if not CONTROL:
                c.kill(other)
                need(lambda: not all(it["up"] for it in c.run("status", "east")["nodes"]), 60, "it")
            c.works("node", "drain", "east", host, "--wait", timeout=300)
            errors = [it["error"] for it in c.run("job", "ls", "east")["jobs"] if it["error"]]
            is_right = not errors if CONTROL else errors and all("is down" in it for it in errors)
            return bool(is_right), f"the drain's jobs failed with {errors}"
        finally:
            kill_qemus(c)


conclude(check)
