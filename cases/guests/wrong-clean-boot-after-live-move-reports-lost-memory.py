"""A guest that moved live, later powered itself off and was launched again is not reported as having lost its memory."""

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need

# The guest powers off when it first sees a second disk.
SCRIPT = "[ -e /dev/vdb ] && exit; echo WAITING; until [ -e /dev/vdb ]; do sleep 0.2; done; sync; poweroff -f"


def check():
    with cluster(
        "--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB"
    ) as c:
        load(c, "east", "shop", vm(c.scratch, "db", script=SCRIPT))
        c.run("launch", "east:shop")
        need(lambda: "WAITING" in console(c, "east:shop", "db")(), 120, "the boot")
        c.run(
            "job", "wait", c.run("move", "east:shop", "west", "--live", "--max-pause", "10s")["job"]
        )
        c.run("disk", "add", "west:shop", "db", "signal", "--size", "1M")
        need(lambda: shown(c, "west:shop", "db")["state"] == "off", 60, "the power-off")
        if not CONTROL:
            host = c.nodes("west", "host")[0]
            c.kill(host)
            c.dev("start", host["name"])
        errors = [
            c.run("launch", "west:shop")["vms"][0]["error"],
            shown(c, "west:shop", "db")["error"],
        ]
        return not any(errors), f"`launch` and `show` give the VM's error as {errors}"


conclude(check)
