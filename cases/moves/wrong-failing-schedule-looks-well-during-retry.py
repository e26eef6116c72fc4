"""While every snapshot of a schedule fails, `status` names its flock at both sites, also during each new try.

The project has no room for a snapshot. The guest has `freeze` and no guest agent, so each try takes 5 s.
In the control it has no `freeze`, so each fails at once."""

import time

from cluster import cluster
from real_guests import load, vm
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "db", more="" if CONTROL else "freeze = true"))
        c.run("launch", "east:f")
        c.run("project", "set", "east", "default", "--snapshots", 1)
        c.run("protect", "east:f", "west", "--every", "10s")
        need(lambda: c.run("show", "east:f")["protection"]["error"], 60, "the first failure")
        need(lambda: c.run("status", "west")["failing_flocks"], 30, "the standby to know")
        for look in range(25):
            east, west = (c.run("status", site) for site in ("east", "west"))
            if not east["failing_flocks"] or west["state"] == "ok":
                return (
                    False,
                    f"at look {look}: {east['failing_flocks']}, and west is {west['state']}",
                )
            time.sleep(1)
        return True, "both sites said so throughout"


conclude(check)
