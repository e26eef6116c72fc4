"""Salvaging a sparse disk of 4 TiB ends, and takes its link node under 1.5 GiB of memory, also if it had holes already.

The disk has 4 MiB of data. A clone of it is salvaged at west before its map has come, and a clone of that at north
in the same way. The control moves it to west whole."""

import os
import re
import subprocess
import time
from pathlib import Path

from chained_sites import chain, pass_on
from salvaged import MIB, clone_early
from sites_by_hand import Sites, main
from verdict import need

LIMIT_MIB = 1536


def clone_and_lose_source(s: Sites, flock: str, clone: str) -> None:
    source, target = flock.split(":")[0], clone.split(":")[0]
    s.run("link", "cap", source, target, "8kbit")
    s.load(source, f"from-{source}", {"a": os.urandom(4 * MIB)})
    s.run("copy", f"{source}:from-{source}", target, "--detach")  # Keeps pages from crossing.
    time.sleep(3)
    clone_early(s, flock, clone)
    s.stop(f"{source}1")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def peak_mib() -> int:
        status = Path(f"/proc/{s.nodes['north1']['process'].pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10

    chain(s, "east", "west", "north")
    s.load("east", "shop", {"a": os.urandom(4 * MIB)})
    s.run("disk", "resize", "east:shop", "a", "root", "4TiB")
    s.run("launch", "east:shop", "--disks-only")
    if control:
        pass_on(s, "east", "west")
        s.stop("east1")
    else:
        clone_and_lose_source(s, "east:shop", "west:twin")
        s.run("salvage", "west:twin", "--force")
        need(lambda: s.run("show", "west:twin")["missing_bytes"] == 4 << 40, 0, "one large hole")
    clone_and_lose_source(s, "west:shop" if control else "west:twin", "north:third")

    command = [s.program, "salvage", "north:third", "--force"]
    with subprocess.Popen(command, env=s.env, stdout=subprocess.DEVNULL) as client:
        try:
            need(lambda: client.poll() == 0 or peak_mib() > LIMIT_MIB, 180, "the salvage")
        finally:
            client.kill()
    return peak_mib() <= LIMIT_MIB, f"the node took at least {peak_mib()} MiB"


main(trial)
