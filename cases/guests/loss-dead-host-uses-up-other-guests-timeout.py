"""A dead host takes none of the time that `stop --force --timeout` gives the guests of other hosts.
`web` comes after `db`, which needs 20 s of the 30 to save a file. With --control web's host lives."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from real_guests import console, kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need

SCRIPT = """dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
echo ASKED; sleep 20; echo SAVED-AT-SHUTDOWN > /mnt/note; sync; poweroff -f"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 2, "--cache", "64MiB") as c:
        db = vm(c.scratch, "db", "flock=deaf", script=SCRIPT)
        load(c, "east", "f", db, vm(c.scratch, "web", more='after = ["db"]'))
        try:
            c.run("launch", "east:f")
            said = {name: console(c, "east:f", name) for name in ("db", "web")}
            hosts = {name: shown(c, "east:f", name)["host"] for name in said}
            need(lambda: hosts["db"] != hosts["web"], 0, "a host for each")
            need(lambda: all("FLOCK-READY" in it() for it in said.values()), 120, "the guests")
            if not CONTROL:
                c.kill(next(it for it in c.nodes("east", "host") if it["name"] == hosts["web"]))
                for pid in qemus(c, b"guest=web"):
                    os.kill(pid, signal.SIGKILL)
                time.sleep(20)  # By then it shows as down.
            began = time.monotonic()
            with ThreadPoolExecutor() as pool:
                stop = pool.submit(c.run, "stop", "east:f", "--force", "--timeout", "30s")
                need(lambda: "ASKED" in said["db"](), 40, "db to be asked")
                asked = time.monotonic() - began
                stop.result()
            took = time.monotonic() - began
            c.run("export", "east:f", c.scratch / "out", "--vm", "db")
            is_kept = b"SAVED-AT-SHUTDOWN" in (c.scratch / "out/db/root.raw").read_bytes()
            return is_kept, (
                f"db was asked after {asked:.0f} s, and the stop ended after {took:.0f} s; "
                f"its file was saved: {is_kept}"
            )
        finally:
            kill_qemus(c)


conclude(check)
