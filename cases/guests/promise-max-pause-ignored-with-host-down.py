#!/usr/bin/env python3.11
"""`move --when complete --force --max-pause 1s` keeps its bound, or fails with the guests running, when one of the flock's hosts is down."""

import os

from cluster import cluster
from two_sites import attempt, get, launch_on_two_hosts, put
from verdict import (
    CONTROL,
    report,
)


def main():
    with cluster(
        "--nodes", 3, "--hosts", 2, "--link-nodes", 1, "--rtt", "10ms", "--link", "10mbit"
    ) as c:
        hosts = launch_on_two_hosts(c)
        data = os.urandom(12 << 20)
        put(
            c, "east:shop", data, vm="b"
        )  # On the host that stays up. Nothing is written after this.
        if not CONTROL:
            c.kill(next(n for n in c.nodes("east", "host") if n["name"] == hosts["a"]))
        job, error = attempt(
            c, "move", "east:shop", "west", "--when", "complete", "--force", "--max-pause", "1s"
        )
        if error:
            return 0, f"the move failed: {error}"
        if get(c, "west:shop", len(data), vm="b") != data:
            return 1, "WRONG BYTES"
        return int(
            job["downtime_s"] > 4
        ), f"with --max-pause 1s, an idle flock was down for {job['downtime_s']:.1f} s"


report(main)
