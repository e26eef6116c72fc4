"""A lost first sector on one VM's data disk keeps no unrelated VM from starting, and no `stop` from ending.

In the control no VM comes `after` another."""

import os

from client_tools import SMALL, attempt
from cluster import cluster
from lose_chunks import lose
from two_sites import jobs
from verdict import CONTROL, conclude, need

FLOCK = f"""name = "f"
[[vm]]
name = "logs"
memory = "64MiB"
disks = [{{ name = "data", image = "data.raw" }}, {{ name = "root", image = "root.raw" }}]
[[vm]]
name = "db"
memory = "64MiB"
disks = [{{ name = "root", image = "root.raw" }}]
[[vm]]
name = "web"
memory = "64MiB"
after = {[] if CONTROL else ["db"]}
disks = [{{ name = "root", image = "root.raw" }}]
"""
HALT = b"\xfa\xf4\xeb\xfd".ljust(510, b"\0") + b"\x55\xaa"


def check():
    with cluster(*SMALL) as c:
        data = os.urandom(1 << 20)
        (c.scratch / "root.raw").write_bytes(HALT + os.urandom((1 << 20) - 512))
        (c.scratch / "data.raw").write_bytes(data)
        (c.scratch / "f.toml").write_text(FLOCK)
        c.run("import", c.scratch / "f.toml", "east", "--snapshot", "one")
        need(lambda: c.run("verify", "east:f@one")["copies_min"] == 3, 30, "three copies")
        need(lambda: lose(c, "east", data[100:200]) == 3, 0, "their loss")
        launch = attempt(c, "launch", "east:f", timeout=60)[1].get("error", "done")
        states = {vm["name"]: vm["state"] for vm in c.run("show", "east:f")["vms"]}
        words = "stop", "east:f", "--vm", "logs", "--force"
        stop = attempt(c, *words, timeout=30)[1].get("error", "done")
        print([(it["kind"], it["state"], it["step"], it["error"]) for it in jobs(c, "east")])
        is_right = states["web"] == "running" and stop == "done"
        return is_right, f"launch: {launch}; {states}; stop --vm logs --force: {stop}"


conclude(check)
