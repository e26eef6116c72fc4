"""An import that gets one Ctrl-C succeeds, or fails and leaves no flock, or says that it is in doubt."""

import random
import signal
import time

from client_tools import attempt, finish, start
from cluster import cluster, noise
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        c.load("east", "shop", {"db": {"root": noise(c.scratch / "db.raw", 1)}}, "first")
        delay = 0.1
        for n in range(150):
            project = ("--project", f"p{n}")
            importing = start(c, "import", c.scratch / "east-shop.toml", "east", *project)
            if not CONTROL:
                time.sleep(delay * random.uniform(0.7, 1.1))
                importing.send_signal(signal.SIGINT)
            status, said = finish(importing)
            # This homes in on the import's last moments.
            delay *= 1.15 if status else 0.85
            if (
                status
                and not said.get("error")
                and attempt(c, "show", "east:shop", *project)[0] == 0
            ):
                return (
                    False,
                    f"import {n} exited with {status} and gave no error, but its flock exists",
                )
        return True, "every import's exit status was true"


conclude(check)
