"""After `site pair --replace`, the site that was replaced must get no more data from this one."""

import shutil
import time

from api_calls import Api
from cluster import cluster, noise
from verdict import (
    CONTROL,
    conclude,
    until,
)


def trial(is_control):
    with (
        cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "50mbit") as old,
        cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as new,
    ):
        vms = {"db": {"d": noise(old.scratch / "d.raw", 256)}}
        old.load("east", "shop", vms, "s1")
        job = old.run("copy", "east:shop@s1", "west", "--detach")["job"]
        if not until(lambda: old.link_bytes() > 2 << 20, 30):
            raise RuntimeError("the copy did not begin")

        # This cluster's east, and the other cluster's west.
        def section(c, site):
            return (
                f"[sites.{site}]"
                + (c.home / "config.toml")
                .read_text()
                .split(f"[sites.{site}]")[1]
                .split("[sites.")[0]
            )

        shutil.copy(new.home / "west-ca.pem", old.home / "new-ca.pem")
        (old.home / "mixed.toml").write_text(
            section(old, "east") + section(new, "west").replace("west-ca.pem", "new-ca.pem")
        )
        old.run("site", "pair", "east", "west", "--replace", "--config", old.home / "mixed.toml")
        if is_control:  # Ends the connections that were open.
            for node in old.nodes("east", "link"):
                old.kill(node)
                old.dev("start", node["name"])
        time.sleep(10)
        before, west = old.link_bytes(), Api(old.home, "west")
        is_done = until(lambda: west.ok("GET", f"/v1/jobs/{job}")["state"] == "done", 55)
        if is_done:
            old.check("west:shop@s1", vms)
        sent = (old.link_bytes() - before) / 2**20
        at_east = Api(old.home, "east").ok("GET", f"/v1/jobs/{job}")
        saw = f"from 10 s after its replacement, the old west got {sent:.1f} MiB, and has the whole snapshot: {bool(is_done)}; east says {at_east['state']}"
        return not is_done and sent < 64, saw  # Some was on its way already.


conclude(lambda: trial(CONTROL))
