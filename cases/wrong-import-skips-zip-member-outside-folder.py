# Expected to fail: see the README's known issues.
"""`zip vm.zip ../root.raw` stores the name with its dots. Such a disk counts like any other: an archive
with two disks is refused, and one with only that disk imports. With --control no name has dots."""

import os
import zipfile

from cluster import cluster
from two_sites import attempt
from verdict import CONTROL, conclude

ROOT = "disks/root.raw" if CONTROL else "../disks/root.raw"


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1) as c:

        def refusal(flock, *members):
            archive = c.scratch / f"{flock}.zip"
            with zipfile.ZipFile(archive, "w") as packed:
                for name in members:
                    packed.writestr(zipfile.ZipInfo(name), os.urandom(1 << 20))
            file = c.flock_file("east", flock, {"a": {"d": archive}})
            return attempt(c, "import", file, "east")[1]

        faults = []
        if not refusal("two", ROOT, "swap.raw"):
            faults.append("an archive of two disks imported as one, with no word of the root disk")
        if "holds no disk" in (refusal("one", ROOT) or ""):
            faults.append("an archive of one disk was said to hold none")
        return not faults, "; ".join(faults) or "every disk of the archives was counted"


conclude(check)
