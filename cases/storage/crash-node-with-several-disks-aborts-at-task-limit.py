"""A storage node with several disks outlives a few seconds in which it cannot start threads, as one with a single disk does.

Needs root, to run the nodes as a user of their own, whose task limit then stands for systemd's TasksMax."""

import os
import random
import subprocess
import time

from sites_by_hand import Sites, main
from verdict import (
    require_root,
)

USER, STORAGE = random.randrange(43000, 44000), ["e2", "e3", "e4"]
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]


def start(s, name):
    s.home.chmod(0o755)
    subprocess.run(["chown", "-R", str(USER), s.home / name], check=True)
    command = [
        "prlimit",
        "--nproc=1000",
        *AS_USER,
        s.program,
        "node",
        "run",
        "--dir",
        s.home / name / "node",
    ]
    with open(s.home / name / "log", "ab") as log:
        s.nodes[name]["process"] = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def limit(s, tasks):
    for name in STORAGE:
        if s.exit_status(name) is None:
            subprocess.run(
                [
                    *AS_USER,
                    "prlimit",
                    f"--pid={s.nodes[name]['process'].pid}",
                    f"--nproc={tasks}:1000",
                ],
                check=True,
            )


def trial(s: Sites, control):
    s.found("east", "e1", "catalog,link")
    for name in STORAGE:
        s.join(
            "east",
            name,
            "storage",
            start=False,
            data=[s.home / name / f"d{n}" for n in range(1 if control else 2)],
        )
        start(s, name)
    s.settle("east")
    s.load("east", "warm", {"v": os.urandom(4 << 20)})
    limit(s, 1)  # Threads that exist go on, and no new one starts.
    try:
        s.load("east", "f", {"v": os.urandom(4 << 20)}, timeout=5)
        imported = "worked"
    except Exception:
        imported = "did not work"
    limit(s, 1000)
    time.sleep(1)
    if dead := [name for name in STORAGE if s.exit_status(name) is not None]:
        why = next((line for line in s.log(dead[0]).splitlines() if "spawn" in line), "")
        return (
            False,
            f"an import {imported}, and {len(dead)} of 3 storage nodes died with status {s.exit_status(dead[0])}: {why[:100]}",
        )
    return True, f"an import {imported}, and every storage node lives"


require_root()
main(trial)
