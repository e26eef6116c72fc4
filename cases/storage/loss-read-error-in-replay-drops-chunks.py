"""A snapshot reads back once its nodes' disks work again, also if they gave read errors while the nodes replayed their logs."""

import os
import signal
import subprocess
import time

from sites_by_hand import main
from verdict import SetUpFailed, until

STORES = ["s1", "s2", "s3"]


def start_with_read_errors(s, name):
    """Returns the tracer, whose end leaves the node running. Only reads of its present packs fail."""
    packs = [word for p in (s.home / name / "data/store/packs").iterdir() for word in ("-P", p)]
    command = [s.program, "node", "run", "--dir", s.home / name / "node"]
    with s.open_log(name) as log:
        node = s.nodes[name]["process"] = subprocess.Popen(
            ["sh", "-c", 'read go && exec "$@"', "sh", *command],
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
        )
    failing = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    trace = ["strace", "-f", "-qq", "-o", s.home / f"{name}.trace", "-p", str(node.pid)]
    tracer = subprocess.Popen([*trace, *packs, *failing])

    def is_traced():
        with open(f"/proc/{node.pid}/status") as status:
            return f"TracerPid:\t{tracer.pid}\n" in status.read()

    if not until(is_traced, 30):
        raise SetUpFailed("strace did not attach")
    node.stdin.write(b"\n")
    node.stdin.close()
    return tracer


def trial(s, control):  # In the control the disks give no errors.
    s.found("east", "c", "catalog,link")
    for name in STORES:
        s.join("east", name, "storage")
    s.settle("east")
    image = {"vm": os.urandom(2 << 20)}
    s.load("east", "f", image)
    s.stop(*STORES)
    tracers = []
    try:
        for name in STORES:
            # A node that was slow to be stopped has a checkpoint, and would replay nothing.
            (s.home / name / "data/store/index/damaged").touch()
            if control:
                s.start(name)
            else:
                tracers.append(start_with_read_errors(s, name))
        if not until(lambda: all(s.log(name).count(" started ") == 2 for name in STORES), 90):
            raise SetUpFailed("the nodes did not start")
        # Long enough for an idle node to delete a pack that it takes for empty.
        time.sleep(0 if control else 25)
    finally:
        for tracer in tracers:
            tracer.send_signal(signal.SIGTERM)
            tracer.wait()
    # What could not be replayed must not be forgotten either.
    s.stop(*STORES)
    for name in STORES:
        s.start(name)
    if not until(lambda: s.export("east:f@one") == image, 90, 2):
        return False, f"with the disks well again: {s.attempt('verify', 'east:f@one')[1]}"
    return bool(until(lambda: s.status("east")["healthy"], 90)), "the snapshot reads back"


main(trial)
