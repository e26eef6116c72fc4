"""A snapshot that waits for an arriving flock through the upgrade keeps its instant, or fails.

The source is down, so the snapshot waits for a block that the guest has written in part. The guest writes on.
In the control the sites are on this release from the start, and only restart."""

import os
import subprocess
import time

from partitioned_sites import jobs_end
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import Sites
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import need


def before(s: Sites) -> Facts:
    def snapshot_job() -> dict:
        jobs = s.run("job", "ls", "west")["jobs"]
        return next((job for job in jobs if job["kind"] == "snapshot"), {})

    truth = bytearray(os.urandom(16 * MIB))
    s.found_pair()
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("move", "east:shop", "west")
    with connect(s, "west:shop") as disk:
        disk.read(0, BLOCK)  # Brings the top page.
    s.stop("e1")
    for at in range(MIB, 16 * MIB, MIB):
        write(s, "west:shop", truth, at, 512)
    asked = bytes(truth)
    command = [s.program, "snapshot", "west:shop@before"]
    with subprocess.Popen(command, env=s.env, stderr=subprocess.DEVNULL) as client:
        try:
            job = need(snapshot_job, 30, "the snapshot's job")["job"]
            time.sleep(8)
            write(s, "west:shop", truth, 0, BLOCK)
            s.stop(*s.nodes)
        finally:
            client.kill()
    return {"job": job, "asked": asked, "truth": truth}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    job, asked, truth = facts["job"], facts["asked"], facts["truth"]
    upgrade(s)
    s.run("link", "cap", "east", "west", "off")
    jobs_end(s, "west", 90)
    if (state := s.run("job", "show", job)["state"]) != "done":
        return True, f"the snapshot is {state}"
    image = s.export("west:shop@before")["a"]
    return image == asked, f"the snapshot is done; it has a write made 8 s later: {image == truth}"


main(before, after)
