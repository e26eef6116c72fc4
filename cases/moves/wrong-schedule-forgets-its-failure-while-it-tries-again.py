"""A schedule whose last snapshot failed says why until one succeeds, also while the next try runs.

The project has no room for a snapshot. The VM has `freeze` and no guest agent, so each try fails after 5 s.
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
        c.run("protect", "east:f", "west", "--every", "20s")

        def error():
            return c.run("show", "east:f")["protection"]["error"]

        need(error, 30, "the first failure")
        named = began = time.monotonic()
        while time.monotonic() < began + 45:
            if error():
                named = time.monotonic()
            elif time.monotonic() > named + 2.5:
                states = [c.run("status", site)["state"] for site in ("east", "west")]
                if not error():
                    return False, f"no try has worked, yet `error` is null; `status`: {states}"
            time.sleep(0.2)
        return True, "the failure was named throughout"


conclude(check)
