# Expected to fail: see the known issues in the README.
"""Without `--force`, an export replaces no file, also one that appeared while it ran."""

import os
import signal
import time

from client_tools import SMALL, attempt, finish, start
from cluster import cluster, noise, same_image
from verdict import (
    CONTROL,
    conclude,
)


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        slow, quick = noise(c.scratch / "slow.raw", 192), noise(c.scratch / "quick.raw", 1)
        c.load("east", "shop", {"db": {"root": slow}}, "monday")
        c.load("east", "mail", {"db": {"root": quick}}, "monday")
        out = c.scratch / "backup"
        if CONTROL:
            first = attempt(c, "export", "east:mail", out)[0]
            second = attempt(c, "export", "east:shop", out)[0]
        else:
            # The trigger: two exports to one folder overlap. The pause stands for a large flock.
            export = start(c, "export", "east:shop", out)
            while export.poll() is None and not (
                out.exists() and any(files for _, _, files in os.walk(out))
            ):
                time.sleep(0.001)
            export.send_signal(signal.SIGSTOP)
            try:
                assert not (out / "db/root.raw").exists(), "the first export was too quick"
                first = attempt(c, "export", "east:mail", out, timeout=20)[0]
                assert first or same_image(quick, out / "db/root.raw")
            finally:
                export.send_signal(signal.SIGCONT)
            second = finish(export)[0]
        if first == 0 and not same_image(quick, out / "db/root.raw"):
            return (
                False,
                f"the export of mail ended with status 0, and that of shop (status {second}, no --force) then replaced its disk and flock.toml",
            )
        return True, f"nothing was replaced (statuses {first} and {second})"


conclude(check)
