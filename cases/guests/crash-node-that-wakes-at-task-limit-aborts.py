"""Nodes outlive a pause at their limit on tasks, as they outlive either alone. In the control they have no such limit.

Needs root, to run the nodes as a user of their own, whose task limit then stands for systemd's TasksMax."""
# Takes 3 minutes

import os
import random
import signal
import subprocess
import time

from sites_by_hand import main
from verdict import require_root, shell, until

USER, TRIED = random.randrange(45000, 46000), ["link", *(f"host{n}" for n in range(1, 9))]
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
PAUSE_S, PAUSES = 12, 8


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
        pid = sites.nodes[name]["process"].pid
        subprocess.run([*AS_USER, "prlimit", f"--pid={pid}", f"--nproc={tasks}:1000"], check=True)


def trial(sites, control):
    def dead():
        return {name: status for name in TRIED if (status := sites.exit_status(name)) is not None}

    sites.site(
        "east", {"e1": "catalog,link,storage", **{it: it.rstrip("12345678") for it in TRIED}}
    )
    for name in TRIED:
        sites.stop(name)
        start(sites, name)
    sites.settle("east")
    sites.load("east", "shop", {vm: os.urandom(4096) for vm in "abc"})
    sites.run("launch", "east:shop", "--disks-only")
    if not control:
        limit(sites, 1)  # Threads that exist go on, and no new one starts.
    # It is a race between a node's threads, which one core makes likelier.
    core = str(max(os.sched_getaffinity(0)))
    for name in TRIED:
        shell(*AS_USER, "taskset", "-apc", core, sites.nodes[name]["process"].pid)
    for pause in range(1, PAUSES + 1):
        for name in TRIED:
            sites.signal(name, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        for name in TRIED:
            sites.signal(name, signal.SIGCONT)
        if died := until(dead, 3):
            why = [line for it in died for line in sites.log(it).splitlines() if "spawn" in line]
            return False, f"after pause {pause}, nodes died: {died} {why[:1]}"
    return True, f"every node outlived {PAUSES} pauses"


require_root()
main(trial)
