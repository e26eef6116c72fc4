"""A `move --when complete --max-pause` of a flock that writes nothing succeeds, also if its rounds wait in the queue of copies."""

import os
import threading

from cluster import cluster
from two_sites import make, put
from verdict import CONTROL, conclude, need


def check():  # In the control the same copies run beside the move, and nothing queues.
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "100mbit") as c:
        make(c, mib=1)
        c.run("copy", "east:shop", "west")
        c.run("launch", "east:shop", "--disks-only")
        c.run("link", "cap", "east", "west", "8mbit")
        c.run("job", "limits", "west", "--copies", 32 if CONTROL else 1)
        is_over = threading.Event()

        def keep_copying(flock):
            while not is_over.is_set():
                put(c, f"east:{flock}", os.urandom(5 << 20))
                c.run("copy", f"east:{flock}", "west")

        def open_jobs():
            return c.run("job", "ls", "west", "--state", "queued,running")["jobs"]

        others = [threading.Thread(target=keep_copying, args=[name]) for name in ("one", "two")]
        for name in ("one", "two"):
            make(c, name, mib=5)
            c.run("launch", f"east:{name}", "--disks-only")
        for other in others:
            other.start()
        try:
            need(lambda: len(open_jobs()) == 2, 30, "the other copies")
            flags = "--when", "complete", "--max-pause", "2s", "--detach"
            job = c.run("move", "east:shop", "west", *flags)["job"]
            view = need(lambda: (it := c.run("job", "show", job))["ended"] and it, 300, "its end")
        finally:
            is_over.set()
            c.run("link", "cap", "east", "west", "off")
            for other in others:
                other.join()
        sent = view["chunks_sent"]
        saw = f"the idle flock's move sent {sent} chunks and is {view['state']}: {view['error']}"
        return view["state"] == "done", saw


conclude(check)
