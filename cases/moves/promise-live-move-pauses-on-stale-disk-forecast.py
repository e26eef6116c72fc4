# Takes 3 minutes
"""`move --live --when complete` moves a guest whose steady writes, to disk and memory together, need half of the link."""

import time

from cluster import cluster, noise
from real_guests import console, kill_qemus, load, vm
from two_sites import jobs
from verdict import CONTROL, conclude, need

# Each second at most, 512 KiB go to the disk and 512 KiB to new memory. The link carries 2 MB.
SCRIPT = """sleep 2; n=0; while n=$((n + 1)); do
  sleep 1 &
  dd if=/dev/urandom of=/dev/vdb bs=64k count=8 seek=$((n % 160 * 8)) oflag=direct conv=fsync 2> /dev/null
  dd if=/dev/urandom of={} bs=64k count=8 2> /dev/null
  wait; echo WROTE
done"""


def check():  # In the control it fills no memory.
    nodes = "--nodes", 1, "--link-nodes", 1, "--hosts", 1
    with cluster(*nodes, "--link", "16mbit", "--rtt", "20ms", "--cache", "64MiB") as c:
        disk = f'{{ name = "data", image = "{noise(c.scratch / "data.raw", 80)}" }}'
        script = SCRIPT.format("/dev/null" if CONTROL else "/heap$n")
        load(c, "east", "f", vm(c.scratch, "a", script=script, disks=disk, memory="384MiB"))
        steps = []

        def ended():
            view = next(it for it in jobs(c, "east") if it["job"] == job)
            if not steps or steps[-1][1] != view["step"]:
                steps.append((round(time.monotonic() - began, 1), view["step"]))
            return view["ended"] and view

        try:
            c.run("launch", "east:f")
            need(lambda: "WROTE" in console(c, "east:f", "a")(), 90, "the guest")
            flags = "--live", "--when", "complete", "--max-pause", "3s", "--detach"
            job, began = c.run("move", "east:f", "west", *flags)["job"], time.monotonic()
            view = need(ended, 400, "the move's end", 0.3)
            print(*steps, sep="\n")
            return view["state"] == "done", f"the move is {view['state']}: {view['error']}"
        finally:
            kill_qemus(c)


conclude(check)
