# Expected to fail: see the README's known issues.
"""`stop --force --timeout 60s` asks a guest to shut down, and so keeps what it has cached, also if its
host's agent is being restarted at that moment. With --control the agent is back first."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need

SCRIPT = """sleep 2; echo 0 > /proc/sys/vm/dirty_writeback_centisecs
echo ONLY-IN-THE-CACHE > /mnt/note; echo NOTED"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        c.run("launch", "east:f")
        said = console(c, "east:f", "a")
        need(lambda: "NOTED" in said() and "FLOCK-READY" in said(), 120, "the guest")

        host = c.nodes("east", "host")[0]
        c.kill(host)
        need(lambda: c.run("show", "east:f")["state"] == "unknown", 30, "the host to show as down")
        if CONTROL:
            c.dev("start", host["name"])
            need(lambda: c.run("show", "east:f")["state"] == "running", 30, "the host")
            need(lambda: shown(c, "east:f", "a")["state"] == "running", 30, "the guest")

        def stop():
            began = time.monotonic()
            c.run("stop", "east:f", "--force", "--timeout", "60s")
            return time.monotonic() - began

        with ThreadPoolExecutor() as pool:
            took = pool.submit(stop)
            if not CONTROL:
                time.sleep(1)
                c.dev("start", host["name"])
        c.run("export", "east:f", c.scratch / "out")
        is_kept = b"ONLY-IN-THE-CACHE" in (c.scratch / "out/a/root.raw").read_bytes()
        is_clean = "FLOCK-OFF" in said()
        return is_clean and is_kept, (
            f"the stop took {took.result():.1f} s of its 60; the guest shut down: {is_clean}; "
            f"its file is on the disk: {is_kept}"
        )


conclude(check)
