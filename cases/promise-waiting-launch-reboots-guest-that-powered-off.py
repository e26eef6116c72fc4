"""A guest that powers itself off stays off, also while its launch waits for another guest's first sector.

In the control no VM comes `after` another."""

import os
import time

from client_tools import SMALL, start
from cluster import cluster
from real_guests import shown
from two_sites import attempt, snapshots
from verdict import CONTROL, conclude, need

FLOCK = f"""name = "f"
[[vm]]
name = "db"
memory = "64MiB"
disks = [{{ name = "data", image = "data.raw" }}, {{ name = "root", image = "root.raw" }}]
[[vm]]
name = "batch"
memory = "64MiB"
disks = [{{ name = "root", image = "root.raw" }}]
[[vm]]
name = "web"
memory = "64MiB"
after = {[] if CONTROL else ["db"]}
disks = [{{ name = "root", image = "root.raw" }}]
"""
# Waits 2 s, and powers off through ACPI.
ONCE = bytes.fromhex("fbb486b91e0031d2cd15ba0406b80020eff4ebfd").ljust(510, b"\0") + b"\x55\xaa"


def check():
    with cluster(*SMALL) as c:
        (c.scratch / "root.raw").write_bytes(ONCE + os.urandom((1 << 20) - 512))
        (c.scratch / "data.raw").write_bytes(os.urandom(8 << 20))
        (c.scratch / "f.toml").write_text(FLOCK)
        c.run("import", c.scratch / "f.toml", "east", "--snapshot", "one")
        c.load("west", "base", {"a": {"d": c.scratch / "root.raw"}}, "one")
        c.run("link", "cap", "east", "west", "50kbit")
        c.run("copy", "east:f@one", "west", "--detach")
        need(lambda: snapshots(c, "west:f", "arriving"), 30, "the copy's start")
        c.dev("link", "cut")
        launch = start(c, "launch", "west:f@one", "--as", "g")
        need(lambda: attempt(c, "show", "west:g")[0], 30, "the clone")
        states, end = [], time.monotonic() + 45
        while time.monotonic() < end:
            if [state := shown(c, "west:g", "batch")["state"]] != states[-1:]:
                states.append(state)
            time.sleep(0.2)
        launch.kill()
        need(lambda: "off" in states, 0, f"it to power off: {states}")
        return states.count("running") <= 1, f"in one launch, batch was {states}"


conclude(check)
