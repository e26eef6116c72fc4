"""A local cluster that starts on the last release, and is upgraded as the changelog says."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, binary
from last_release import last_release
from verdict import CONTROL, need


def begin_on_last_release() -> Path:
    """Returns this release's binary. The control begins on that, and is only restarted."""
    present = binary()
    if not CONTROL:
        os.environ["FLOCKSHIFT_BIN"] = str(last_release())
    return present


def upgrade(c: Cluster, present: Path) -> None:
    nodes = c.dev("status")["nodes"]
    c.program = present
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(c.kill, nodes))
        list(pool.map(lambda node: c.dev("start", node["name"]), nodes))
    need(lambda: c.works("status", "east") and c.works("status", "west"), 120, "the sites")
