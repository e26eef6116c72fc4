"""A move whose destination loses its host just after the hand-over ends as failed. The destination does not call
the source silent meanwhile, so a wait for the job neither ends with `unknown` nor advises unpairing.

The client knows only the destination, as when the source's API is slow. In the control it knows both sites."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster, noise
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "800ms") as c:
        c.load("east", "f", {"a": {"root": noise(c.scratch / "a.raw", 1)}}, "one")
        c.run("copy", "east:f@one", "west")
        config, text = c.home / "client.toml", (c.home / "config.toml").read_text()
        config.write_text(
            text if CONTROL else re.sub(r"(?ms)^\[sites\.east\].*?(?=^\[|\Z)", "", text)
        )

        def wait(job: str) -> str:
            try:
                return c.run("job", "wait", job, "--config", config, timeout=120)["state"]
            except RuntimeError as error:
                return str(error)

        (host,) = c.nodes("west", "host")
        job = c.run("move", "east:f", "west", "--disks-only", "--detach")["job"]
        os.kill(host["pid"], signal.SIGSTOP)  # So that it still counts as up at the hand-over.

        def launch_is_stalled() -> bool:
            view = c.run("job", "show", job, "--config", config)
            return view["stalled"] and view["step"].startswith("starting the VMs")

        need(lambda: c.works("job", "show", job, "--config", config), 60, "the offer")
        need(launch_is_stalled, 60, "the launch to stall", 0.5)
        c.kill(host)
        with ThreadPoolExecutor() as pool:
            waited = pool.submit(wait, job)
            c.works("node", "remove", "west", host["name"], "--force")
            c.works("stop", "west:f", "--force")
            said = waited.result()
        return "failed" in said and "unpair" not in said, said


conclude(check)
