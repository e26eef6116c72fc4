"""A project with a small quota cannot fill a site by overwriting its disk, and writes at full speed again after collection."""

import subprocess

from cluster import cluster, noise
from verdict import CONTROL, conclude

QUOTA_MIB, CAPACITY_MIB = 8, 256
ACME = "--project", "acme"


def scenario() -> tuple[bool, str]:  # In the control, collection keeps up.
    with cluster("--nodes", 1, "--hosts", 1, "--capacity", f"{CAPACITY_MIB}MiB") as c:
        c.run("project", "set", "east", "acme", "--disk", f"{QUOTA_MIB}MiB")
        image = noise(c.scratch / "d.raw", QUOTA_MIB)
        file = c.flock_file("east", "shop", {"a": {"d": image}})
        c.run("import", file, "east", *ACME)
        uri = c.run("launch", "east:shop", "--disks-only", *ACME)["vms"][0]["disks"][0]["nbd_uri"]

        def overwrites() -> bool:
            write = f"write -s {noise(image, QUOTA_MIB)} 0 {QUOTA_MIB}M"
            command = ["timeout", "20", "qemu-io", "-f", "raw", "-c", write, uri]
            return subprocess.run(command, capture_output=True).returncode == 0

        rounds = 0
        while rounds < 2 * CAPACITY_MIB // QUOTA_MIB and overwrites():
            rounds += 1
            if not c.works("snapshot", "east:shop@now", *ACME):
                break
            c.run("rm", "east:shop@now", "--yes", *ACME)
            if CONTROL:
                c.run("gc", "east")
        noise(image, QUOTA_MIB)
        has_room = c.works("import", file, "east", "--project", "other")
        for _ in range(3):
            c.run("gc", "east")
        is_fast = overwrites()
        return has_room and is_fast, (
            f"after {rounds} overwrites, another project can import: {has_room}; "
            f"after collection, the disk is fast: {is_fast}"
        )


conclude(scenario)
