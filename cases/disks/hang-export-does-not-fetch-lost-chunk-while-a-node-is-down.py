# Takes 4 minutes
"""A lost chunk that an export is the first to miss is fetched from the paired site, also while one of its owners is down.

In the control no node is down."""

import tempfile
from pathlib import Path

from cluster import cluster
from lose_chunks import lose_unnoticed
from verdict import CONTROL, conclude, until


def check():
    with (
        cluster("--nodes", 3, "--link-nodes", 1, "--rtt", "5ms") as c,
        tempfile.TemporaryDirectory() as folder,
    ):
        image = lose_unnoticed(c, kill_owner=not CONTROL)
        out = Path(folder, "out")
        if not until(
            lambda: c.works("export", "east:shop@base", out, "--force", timeout=200), 120, 1
        ):
            return False, f"no export works: {c.run('status', 'east')['problems']}"
        return (out / "a/d.raw").read_bytes() == image, "an export ended"


conclude(check)
