# Expected to fail: see the known issues in the README.
"""A site whose only catalog voter comes back with an old disk keeps its acknowledged snapshots, or says that something is wrong."""

import shutil
import time
from pathlib import Path

from cluster import cluster, noise
from verdict import CONTROL, report


def main():
    with cluster("--nodes", 2, "--hosts", 1, "--link-nodes", 2) as c:

        def restart(between):
            node = c.nodes("east", "catalog")[0]
            c.kill(node)
            between(Path(node["data_dir"]), c.scratch / "old")
            try:
                c.dev("start", node["name"])
            except RuntimeError as error:
                return print(error)
            for _ in range(30):
                if c.works("status", "east") and c.run("status", "east")["healthy"]:
                    return True
                time.sleep(1)

        c.load("east", "f", {"v": {"a": noise(c.scratch / "a.raw", 1)}}, "s")
        if not restart(shutil.copytree):
            return 2, "the site did not come back from a plain restart"
        c.run("snapshot", "east:f@kept")
        if not restart(lambda data, old: CONTROL or shutil.rmtree(data) or old.rename(data)):
            return 2 * CONTROL, "the site does not claim to be healthy"
        if "kept" in [s["name"] for s in c.run("show", "east:f")["snapshots"]]:
            return 0, "the snapshot is there"
        return (
            1,
            "an acknowledged snapshot is gone after one node's disk went back, and the site says it is healthy",
        )


report(main)
