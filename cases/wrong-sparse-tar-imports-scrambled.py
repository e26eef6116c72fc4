# Expected to fail: see the known issues in the README.
"""A sparse disk in a POSIX (PAX) tar imports as its own bytes, or is refused."""

import os
import subprocess

from client_tools import SMALL, attempt
from cluster import cluster, same_image
from verdict import (
    CONTROL,
    conclude,
)

DEEP = (
    "var/lib/backups/customers/larkspur-cloud/production/eu-west/2027-01-07/virtual-machines/db.raw"
)


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        seen = []
        for flock, name, options in [
            ("long-path", DEEP, []),
            ("version-0.0", "db.raw", ["--sparse-version=0.0"]),
        ]:
            raw = c.scratch / name
            raw.parent.mkdir(parents=True, exist_ok=True)
            with open(raw, "wb") as disk:
                disk.write(os.urandom(65536))
                disk.seek(8 << 20)
                disk.write(os.urandom(65536))
                disk.truncate(16 << 20)
            form = ["--format=gnu"] if CONTROL else ["--format=posix", *options]
            subprocess.run(
                ["tar", "--sparse", *form, "-cf", "db.tar", name], cwd=c.scratch, check=True
            )
            file = c.scratch / "flock.toml"
            file.write_text(
                f'name = "{flock}"\n[[vm]]\nname = "db"\ndisks = [{{ name = "root", image = "db.tar" }}]\n'
            )
            status, reply = attempt(c, "import", file, "east")
            if status:
                assert not CONTROL, reply
                continue
            c.run("export", f"east:{flock}", c.scratch / flock)
            got = c.scratch / flock / "db/root.raw"
            if not same_image(raw, got):
                seen.append(
                    f"{flock}: a disk of {16 << 20} bytes imported with status 0 as {got.stat().st_size} other bytes"
                )
        return not seen, "; ".join(seen) or "each disk came back whole, or was refused"


conclude(check)
