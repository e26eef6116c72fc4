# Expected to fail: see the known issues in the README.
"""The snapshot in which `restore --vm` saves the writes that it replaces outlives `prune`, also if other VMs were running."""

from client_tools import SMALL
from cluster import cluster, noise, uris
from nbd import Disk
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        image = noise(c.scratch / "a.raw", 1)
        c.load("east", "shop", {"db": {"root": image}, "web": {"root": image}}, "monday")
        disk = Disk(uris(c.run("launch", "east:shop", "--disks-only"))["db", "root"])
        orders = b"the only copy of these orders".ljust(4096, b".")
        disk.write(0, orders)
        disk.flush()
        disk.close()
        # The trigger: web runs on while db is set back.
        c.run("stop", "east:shop", *([] if CONTROL else ["--vm", "db"]))
        saved = c.run("restore", "east:shop@monday", "--vm", "db")["saved_as"]
        c.run("snapshot", "east:shop@tuesday")
        removed = c.run("prune", "east:shop", "--keep-last", 1)["removed"]
        for snapshot in c.run("show", "east:shop")["snapshots"]:
            out = c.scratch / snapshot["name"]
            c.run("export", f"east:shop@{snapshot['name']}", out, "--vm", "db")
            if (out / "db/root.raw").read_bytes().startswith(orders):
                return True, f"the replaced writes are still in @{snapshot['name']}"
        return (
            False,
            f"restore saved the flushed writes as @{saved}, prune deleted {removed}, and no snapshot has them",
        )


conclude(check)
