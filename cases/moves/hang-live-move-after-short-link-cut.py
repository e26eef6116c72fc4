"""A live move goes on after the link was cut for a few seconds while memory crossed."""

import time

from cluster import cluster
from real_guests import console, kill_qemus, load, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = "dd if=/dev/urandom of=/heap bs=1M count=70 && echo FILLED"


def check():  # In the control the link is not cut.
    nodes = "--nodes", 3, "--link-nodes", 2, "--hosts", 1, "--cache", "64MiB"
    with cluster(*nodes, "--link", "40mbit", "--rtt", "20ms") as c:
        try:
            load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, memory="256MiB"))
            c.run("copy", "east:f", "west")
            c.run("launch", "east:f")
            need(lambda: "FILLED" in console(c, "east:f", "a")(), 90, "the guest")
            before = c.link_bytes()
            job = c.run("move", "east:f", "west", "--live", "--max-pause", "4s", "--detach")["job"]
            need(lambda: c.link_bytes() > before + (10 << 20), 60, "memory on the link")
            if not CONTROL:
                c.dev("link", "cut")
                time.sleep(8)
                c.dev("link", "heal")
            healed, before = time.monotonic(), c.link_bytes()
            view = until(lambda: (it := c.run("job", "show", job))["ended"] and it, 60, 0.5)
            took, sent = time.monotonic() - healed, (c.link_bytes() - before) >> 20
            state = view["state"] if view else "unfinished"
            return state == "done", f"{took:.0f} s and {sent} MiB later, the move is {state}"
        finally:
            kill_qemus(c)


conclude(check)
