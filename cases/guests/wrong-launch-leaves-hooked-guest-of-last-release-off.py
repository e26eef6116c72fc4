"""`launch` runs the start hook for a guest that had powered off before its host was upgraded from the last release.

In the control the guest comes and goes after the upgrade."""

import os
import time

from bios_disks import await_nodes
from cluster import binary
from last_release import last_release
from sites_by_hand import main
from verdict import shell


def trial(s, control):
    def upgrade():
        s.program = binary()
        for node in "e", "h":
            s.stop(node), s.start(node)
        await_nodes(s)

    def run_guest():
        shell("qemu-io", "-f", "raw", "-c", "write 0 4k", view["disks"][0]["nbd_uri"])
        time.sleep(1)

    hook, runs = s.home / "start", s.home / "runs"
    hook.write_text(f"#!/bin/sh\ntouch {runs}\n")
    hook.chmod(0o755)
    s.site("east", {"e": "catalog,link,storage"})
    s.join("east", "h", "host", more=["--start-hook", hook])
    await_nodes(s)
    s.load("east", "f", {"a": os.urandom(1 << 16)})
    [view] = s.run("launch", "east:f", "--disks-only")["vms"]
    for step in (upgrade, run_guest) if control else (run_guest, upgrade):
        step()
    runs.unlink()
    [view] = s.run("launch", "east:f", "--disks-only")["vms"]
    return runs.exists(), f"`launch` gave {view['state']}; it ran the start hook: {runs.exists()}"


main(trial, last_release())
