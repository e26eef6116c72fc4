"""The unpacked copy of an image that only its owner can read is as private, and does not outlast an import that Ctrl-C ends."""

import lzma
import os
import signal
import subprocess
import time

from client_tools import finish, start
from cluster import cluster
from verdict import CONTROL, conclude, require_root, until


def check():
    require_root()
    os.umask(0o022)
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        part = b"secret! " * (1 << 20)
        # The control's image needs no unpacking.
        image = c.scratch / ("db.raw" if CONTROL else "db.raw.xz")
        image.write_bytes(part if CONTROL else lzma.compress(part) * 60)
        image.chmod(0o600)
        file = c.scratch / "shop.toml"
        file.write_text(
            f'name = "shop"\n[[vm]]\nname = "db"\ndisks = [{{ name = "root", image = "{image}" }}]'
        )
        shared = c.scratch / "tmp"
        shared.mkdir()
        shared.chmod(0o1777)
        os.environ["TMPDIR"] = str(shared)

        def copies():
            return [
                str(path.relative_to(shared))
                for path in shared.rglob("*.raw")
                if path.stat().st_size
            ]

        importing = start(c, "import", file, "east")
        until(lambda: copies() or importing.poll() is not None, 60, 0.01)
        read = [
            subprocess.run(
                ["head", "-c7", copy], cwd=shared, user=65534, group=65534, capture_output=True
            ).stdout
            for copy in copies()
        ]
        # The first has no visible effect, so the user presses it again.
        for _ in range(2):
            importing.send_signal(signal.SIGINT)
            time.sleep(0.25)
        finish(importing)
        return not any(
            read
        ) and not copies(), f"another user read {read}; left in TMPDIR: {copies()}"


conclude(check)
