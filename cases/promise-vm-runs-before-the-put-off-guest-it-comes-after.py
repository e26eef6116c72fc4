# Expected to fail
"""A VM does not run before the BIOS guest that it comes `after`, also if the link is cut at launch.

In the control that guest has one disk."""

import os

from bios_disks import launch_across_cut
from client_tools import SMALL, finish
from cluster import cluster
from two_sites import attempt
from verdict import CONTROL, conclude, need, until

DATA = "" if CONTROL else ', { name = "data", image = "data.raw" }'
FLOCK = f"""name = "f"
[[vm]]
name = "db"
memory = "64MiB"
disks = [{{ name = "root", image = "root.raw" }}{DATA}]
[[vm]]
name = "web"
memory = "64MiB"
after = ["db"]
disks = [{{ name = "root", image = "empty.raw" }}]
"""
HALT = b"\xfa\xf4\xeb\xfd".ljust(510, b"\0") + b"\x55\xaa"


def check():
    with cluster(*SMALL) as c:

        def running():
            view = attempt(c, "show", "west:g")[0] or {"vms": []}
            return [vm["name"] for vm in view["vms"] if vm["state"] == "running"]

        (c.scratch / "root.raw").write_bytes(HALT + os.urandom((8 << 20) - 512))
        (c.scratch / "data.raw").write_bytes(os.urandom(8 << 20))
        (c.scratch / "empty.raw").write_bytes(bytes(1 << 20))  # It needs nothing from the link.
        _, launch = launch_across_cut(c, FLOCK)
        first = until(running, 30, 0.5)
        c.dev("link", "heal")
        c.run("link", "cap", "east", "west", "off")
        finish(launch)
        need(lambda: len(running()) == 2, 60, "both to run")
        return first != ["web"], f"running while the link was cut: {first}"


conclude(check)
