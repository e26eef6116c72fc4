"""An export of a running flock takes one snapshot, also if its first node dies before it answers."""

import re

from cluster import cluster
from dying_proxy import front
from two_sites import block, make, put, snapshots
from verdict import CONTROL, SetUpFailed, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        make(c, "f", 1)
        c.run("launch", "east:f", "--disks-only")
        put(c, "east:f", block("x"))
        deaths = []

        def dies() -> bool:
            is_due = not CONTROL and not deaths and len(snapshots(c, "east:f")) > 1
            if is_due:
                deaths.append(True)
            return is_due

        config = (c.home / "config.toml").read_text()
        host, port = re.findall(r"https://([\d.]+):(\d+)", config)[0]
        proxy = front(c, host, int(port), dies, returns=True)
        urls = f'urls = ["https://{host}:{proxy}"]'
        (c.home / "proxy.toml").write_text(re.sub(r"urls = .*", urls, config, count=1))
        c.run("export", "east:f", c.scratch / "out", "--config", c.home / "proxy.toml")
        if not CONTROL and not deaths:
            raise SetUpFailed("no reply was lost")
        taken = snapshots(c, "east:f")[1:]
        return len(taken) == 1, f"the export took the snapshots {taken}"


conclude(check)
