"""Flocks of one VM, under hooks and a hypervisor that is no QEMU. Like QEMU, it dials again only to use its disk.

The words in a flock's name say how its hypervisor behaves:
  relayed  each of its connections goes through a `socat` of its own
  lazy     it first dials after its start hook has ended
  slow     it takes 24 s to shut down
  idle     it has nothing to write as it shuts down
"""

import os
import signal
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import Cluster, binary, cluster
from hooks import set_hooks, status_by
from two_sites import attempt, make
from verdict import need

HYPERVISOR = """import os, signal, subprocess, sys, time
from nbd import Disk
name, uri = sys.argv[1:]
def write(data):
    via, door = uri, f"{name}.sock"
    if "relayed" in name:
        subprocess.Popen(["socat", f"unix-listen:{door}", f"unix:{uri.split('socket=')[1]}"])
        via = f"nbd+unix:///d?socket={door}"
    while True:
        try:
            disk = Disk(via); disk.write(0, data); disk.flush()
            return disk
        except (FileNotFoundError, ConnectionRefusedError):
            time.sleep(0.1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
open(f"{name}.pid", "w").write(str(os.getpid()))
time.sleep(3 * ("lazy" in name))
first = write(b"none"); open(f"{name}.boots", "a").write("+")
signal.sigwait([signal.SIGUSR1])
time.sleep(24 * ("slow" in name))
if "idle" not in name:
    last = write(b"paid"); open(f"{name}.saved", "w")
os.remove(f"{name}.pid")"""
START = """#!/bin/sh
cd {}; name=${{1#*/}}; [ -e $name.pid ] && exit
before=$(cat $name.boots)
PYTHONPATH={} setsid {} hypervisor.py $name "$3" < /dev/null > /dev/null 2>&1 &
until [ -s $name.pid ]; do sleep 0.1; done
case $name in *lazy*) exit;; esac
while [ "$(cat $name.boots)" = "$before" ]; do sleep 0.1; done
"""
STOP = "#!/bin/sh\ncd {}; [ ! -e ${{1#*/}}.pid ] || kill -USR1 $(cat ${{1#*/}}.pid)\n"


def boots(c: Cluster, flock: str) -> int:
    file = c.scratch / f"{flock}.boots"
    return file.stat().st_size if file.exists() else 0


@contextmanager
def hung_up_on(flocks: list[str], first: Path | None = None, restarts=True) -> Iterator[Cluster]:
    """Launches the flocks at east, on the release `first`, and restarts that site on the present one."""
    present = binary()
    os.environ["FLOCKSHIFT_BIN"] = str(first or present)
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        (c.scratch / "hypervisor.py").write_text(HYPERVISOR)
        start = START.format(c.scratch, Path(__file__).parent, sys.executable)
        set_hooks(
            c,
            c.nodes("east", "host")[0],
            start=start,
            stop=STOP.format(c.scratch),
            status=status_by(f"{c.scratch}/${{1#*/}}.pid"),
        )

        def is_served(flock):
            return c.run("show", f"east:{flock}")["vms"][0]["state"] == "serving"

        try:
            for flock in flocks:
                make(c, flock, mib=1)
                need(lambda f=flock: c.works("launch", f"east:{f}", "--disks-only"), 60, "a launch")
            need(lambda: all(boots(c, flock) for flock in flocks), 60, "the guests")
            c.program = present
            east = [node for node in c.dev("status")["nodes"] if node["site"] == "east"]
            for node in sorted(east * restarts, key=lambda node: "host" in node["roles"]):
                if first or "host" in node["roles"]:
                    c.kill(node)
                    c.dev("start", node["name"])
            need(lambda: all(map(is_served, flocks)), 60, "the agent")
            yield c
        finally:
            for pid in c.scratch.glob("*.pid"):
                with suppress(OSError):
                    os.killpg(int(pid.read_text()), signal.SIGKILL)


def stop_all(c: Cluster, flocks: list[str], *flags: str) -> dict[str, str]:
    """Stops them side by side, and returns the error of each that failed."""
    with ThreadPoolExecutor(len(flocks)) as pool:
        errors = pool.map(lambda flock: attempt(c, "stop", f"east:{flock}", *flags)[1], flocks)
    return {flock: error for flock, error in zip(flocks, errors, strict=True) if error}


def judge_stops(c: Cluster, flocks: list[str]) -> tuple[bool, str]:
    errors = stop_all(c, flocks)
    fenced = [flock for flock in flocks if not (c.scratch / f"{flock}.saved").exists()]
    return not errors and not fenced, f"fenced before their last write: {fenced}; failed: {errors}"
