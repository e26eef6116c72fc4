"""A host's agent and a link node outlive a few seconds in which they cannot start threads, as a storage node does.

Needs root, to run the nodes as a user of their own, whose task limit then stands for systemd's TasksMax."""

import contextlib
import os
import random
import subprocess
import time

from nbd import NbdError
from partitioned_sites import ALL, connect
from sites_by_hand import main
from verdict import require_root

USER, TRIED = random.randrange(44000, 45000), ["link", "host"]
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
IDLE_THREADS_END_S = 10


def start(sites, name):
    sites.home.chmod(0o755)
    subprocess.run(["chown", "-R", str(USER), sites.home / name], check=True)
    run = [sites.program, "node", "run", "--dir", sites.home / name / "node"]
    with sites.open_log(name) as log:
        sites.nodes[name]["process"] = subprocess.Popen(
            ["prlimit", "--nproc=1000", *AS_USER, *run],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )


def limit(sites, tasks):
    for name in TRIED:
        if sites.exit_status(name) is None:
            pid = sites.nodes[name]["process"].pid
            subprocess.run([*AS_USER, "prlimit", f"--pid={pid}", f"--nproc={tasks}:1000"])


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "link": "link", "host": "host"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    for name in TRIED:
        sites.stop(name)
        start(sites, name)
    sites.settle("east")
    sites.run("launch", "east:shop", "--disks-only")
    disk = connect(sites, "east:shop", 5)
    time.sleep(IDLE_THREADS_END_S + 5)

    if not control:
        limit(sites, 1)  # Threads that exist go on, and no new one starts.
    with contextlib.suppress(OSError, NbdError):
        disk.write(0, os.urandom(1 << 20))
        disk.flush()
    sites.attempt("snapshot", "east:shop", timeout=5)
    sites.attempt("copy", "east:shop@one", "west", timeout=5)
    limit(sites, 1000)

    dead = {name: status for name in TRIED if (status := sites.exit_status(name)) is not None}
    why = [line for name in dead for line in sites.log(name).splitlines() if "can't spawn" in line]
    return not dead, f"nodes that died: {dead} {why[:1]}"


require_root()
main(trial)
