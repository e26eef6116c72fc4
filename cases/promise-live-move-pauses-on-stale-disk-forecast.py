# Takes 3 minutes
"""`move --live --when complete` moves a guest whose steady writes, to disk and memory together, need half of the link."""

import time

from cluster import cluster, noise
from real_guests import console, kill_qemus, load, vm
from two_sites import jobs
from verdict import CONTROL, SetUpFailed, conclude, need, until

# Each second at most, 512 KiB go to the disk and 512 KiB to new memory. The link carries 2 MB.
SCRIPT = """sleep 2; n=0; while n=$((n + 1)); do
  sleep 1 &
  dd if=/dev/urandom of=/dev/vdb bs=64k count=8 seek=$((n % 160 * 8)) oflag=direct conv=fsync 2> /dev/null
  dd if=/dev/urandom of={} bs=64k count=8 2> /dev/null
  wait; echo WROTE
done"""
# What the link carries in 400 s and in 1 s. A busy machine takes longer over it.
BYTES_MAX, STALL_BYTES = 800_000_000, 2_000_000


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
            start = carried = c.link_bytes()
            while not (view := until(ended, 30, 0.3)):
                before, carried = carried, c.link_bytes()
                if not before + STALL_BYTES < carried < start + BYTES_MAX:
                    raise SetUpFailed(f"the move has not ended after {carried - start} bytes")
            print(*steps, sep="\n")
            return view["state"] == "done", f"the move is {view['state']}: {view['error']}"
        finally:
            kill_qemus(c)


conclude(check)
