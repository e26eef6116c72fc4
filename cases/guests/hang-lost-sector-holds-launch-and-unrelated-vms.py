"""A lost first sector on one VM's data disk keeps no unrelated VM from starting, and no `stop` from ending.

In the control no VM comes `after` another."""

from bios_disks import entry, flock_of, write_disks
from client_tools import SMALL, attempt
from cluster import cluster
from lose_chunks import lose
from two_sites import jobs
from verdict import CONTROL, conclude, need

AFTER = [] if CONTROL else ["db"]
FLOCK = flock_of(
    entry("logs", "data", "root"), entry("db", "root"), entry("web", "root", after=AFTER)
)


def check():
    with cluster(*SMALL) as c:
        sector = write_disks(c.scratch, 1)
        (c.scratch / "f.toml").write_text(FLOCK)
        c.run("import", c.scratch / "f.toml", "east", "--snapshot", "one")
        need(lambda: c.run("verify", "east:f@one")["copies_min"] == 3, 30, "three copies")
        need(lambda: lose(c, "east", sector) == 3, 0, "their loss")
        launch = attempt(c, "launch", "east:f", timeout=60)[1].get("error", "done")
        states = {vm["name"]: vm["state"] for vm in c.run("show", "east:f")["vms"]}
        words = "stop", "east:f", "--vm", "logs", "--force"
        stop = attempt(c, *words, timeout=30)[1].get("error", "done")
        print([(it["kind"], it["state"], it["step"], it["error"]) for it in jobs(c, "east")])
        is_right = states["web"] == "running" and stop == "done"
        return is_right, f"launch: {launch}; {states}; stop --vm logs --force: {stop}"


conclude(check)
