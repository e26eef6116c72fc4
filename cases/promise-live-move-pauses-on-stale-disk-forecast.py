# Takes 5 minutes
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
# The move has 400 of the guest's loops, which are seconds unless the machine starves it. The link must keep gaining on
# the guest's writes, until it has gained about the size of the disks. A calm machine's move then ends in 60 loops.
GAIN_MAX, LOOPS_MAX, STALL_BYTES = 100 << 20, 150, 1 << 20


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

        def loops():
            return log().count("WROTE")

        try:
            c.run("launch", "east:f")
            log = console(c, "east:f", "a")
            need(loops, 90, "the guest")
            flags = "--live", "--when", "complete", "--max-pause", "3s", "--detach"
            job, began = c.run("move", "east:f", "west", *flags)["job"], time.monotonic()
            start, first = c.link_bytes(), loops()
            best, best_at, carried = 0, 0, 0
            while not (view := until(ended, 20, 0.3)):
                before, carried, now = carried, c.link_bytes() - start, loops() - first
                if (gained := min(carried - (now << 20), GAIN_MAX)) > best:
                    best, best_at = gained, now
                print(f"after {now} loops the link is {(carried >> 20) - now} MiB ahead")
                is_late = now > min(best_at + LOOPS_MAX, 400) or time.monotonic() > began + 900
                if is_late or carried < before + STALL_BYTES:
                    raise SetUpFailed("gave up waiting for the move's end")
            print(*steps, sep="\n")
            return view["state"] == "done", f"the move is {view['state']}: {view['error']}"
        finally:
            kill_qemus(c)


conclude(check)
