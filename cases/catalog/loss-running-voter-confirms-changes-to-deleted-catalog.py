"""A folder that has lost files is never called healthy, and a change that has no file is not confirmed.

The catalog of a site's only voter is deleted while it runs. It still has every record, so all could yet be saved.
In the control nothing is deleted."""

import shutil

from cluster import cluster, noise
from verdict import CONTROL, conclude, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "2ms") as c:
        c.load("east", "f", {"a": {"d": noise(c.scratch / "d.raw", 1)}}, "first")
        (node,) = c.nodes("east", "storage")
        catalog = c.home / node["name"] / "data/catalog"
        if not CONTROL:
            shutil.rmtree(catalog) if catalog.is_dir() else catalog.unlink()
        if not c.works("snapshot", "east:f@later"):
            return not CONTROL, "the snapshot is not confirmed"
        if until(lambda: not c.run("status", "east")["healthy"], 5 if CONTROL else 45, 1):
            return not CONTROL, "the site is not called healthy"
        c.kill(node)
        c.works("dev", "start", node["name"], "--dir", c.home, timeout=20)
        is_kept = bool(until(lambda: c.works("show", "east:f@later", timeout=10), 20, 1))
        return is_kept, f"healthy throughout; the confirmed snapshot outlives a restart: {is_kept}"


conclude(check)
