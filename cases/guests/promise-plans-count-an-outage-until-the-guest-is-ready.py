"""An evacuation and a failover go on until a guest is ready, and count that time as its outage.

Each guest opens its port when a disk is added to it."""

import time

from cluster import Cluster, cluster
from many_flocks import judged, require
from real_guests import load, shown, vm
from verdict import conclude, need

SCRIPT = "until [ -e /dev/vdb ]; do sleep 0.1; done; exec nc -l -p 5432"
HELD_S = 20


def trial() -> str:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        test = "ready = 5432\nready_timeout = 3000"
        db = vm(c.scratch, "db", script=SCRIPT, agent=True, more=test)
        for name in ("moved", "lost"):
            load(c, "east", name, db)
            c.run("launch", f"east:{name}")
        c.run("copy", "east:lost", "west")
        sites = ("east", "west", "--force", "--detach", "--match")
        plans = {"moved": c.run("site", "evacuate", *sites, "moved")["job"]}
        await_guest(c, "moved")
        plans["lost"] = c.run("site", "failover", *sites, "lost", "--even-if-up")["job"]
        await_guest(c, "lost")
        time.sleep(HELD_S)
        outages = {}
        for name, job in plans.items():
            state = c.run("job", "show", job)["state"]
            require(state != "done", f"the plan for {name} did not wait for its guest")
            c.run("disk", "add", f"west:{name}", "db", "signal", "--size", "1MiB")
        for name, job in plans.items():
            c.run("job", "wait", job, "--timeout", "5m")
            outages[name] = c.run("job", "show", job)["flocks"][0]["downtime_s"]
        # It is counted until the last look that found the guest unready.
        require(min(outages.values()) > HELD_S / 2, f"too little was counted: {outages}")
        return f"the outages were {outages}"


def await_guest(c: Cluster, name: str) -> None:
    def is_whole_and_runs() -> bool:
        if not c.works("show", f"west:{name}"):
            return False
        flock = c.run("show", f"west:{name}")
        is_here = flock["state"] == "running" and not flock.get("depends_on_source")
        return is_here and shown(c, f"west:{name}", "db")["state"] == "running"

    need(is_whole_and_runs, 240, f"{name} to run at west", 0.5)


conclude(judged(trial))
