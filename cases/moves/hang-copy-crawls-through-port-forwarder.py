"""A port forwarder that holds short messages back until they are acknowledged does not pass for a queue on the link."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack, closing

from sites_by_hand import Sites
from verdict import CONTROL, conclude

# About one first copy in 25 fell to 2 Mbit/s.
TRIES = 10


def first_copy_seconds():
    with closing(Sites()) as sites, ExitStack() as forwarders:
        for number, site in enumerate(["east", "west"]):
            front, back, port = (
                f"{sites.net}.{number + 11}",
                f"{sites.net}.{number + 21}",
                sites.port,
            )
            more = ",nodelay" * CONTROL
            ends = [f"TCP-LISTEN:{port},bind={front},fork,backlog=512", f"TCP:{back}:{port}"]
            forwarder = subprocess.Popen(
                ["socat", *(end + more for end in ends)],
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
            forwarders.callback(os.killpg, forwarder.pid, signal.SIGKILL)
            wan = ["--wan-address", f"{front}:{port}", "--wan-listen", f"{back}:{port}"]
            sites.found(site, site, "catalog,link,storage", more=wan)
            sites.settle(site)
        sites.run("site", "pair", "east", "west")
        sites.load("east", "shop", {"a": os.urandom(16 << 20)})
        began = time.monotonic()
        sites.run("copy", "east:shop@one", "west", timeout=120)
        return time.monotonic() - began


def scenario():
    slowest = max(first_copy_seconds() for _ in range(TRIES))
    return slowest < 15, f"the slowest of {TRIES} first copies of 16 MiB took {slowest:.1f} s"


conclude(scenario)
