"""A lone voter whose disk is full starts after its upgrade from 0.6.0, and takes deletions."""

import os
import subprocess
import time

from cluster import old_release
from storage_site import main

OLD = old_release("06ac382")


def trial(s, control):
    new, s.program = s.program, OLD
    root = s.home / "e1"  # One file system for --dir and --data.
    root.mkdir()
    image = s.home / "e1.img"
    with open(image, "wb") as f:
        f.truncate(400 << 20)
    subprocess.run(["mkfs.ext4", "-q", "-m0", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, root], check=True)
    s.mounts.append(root)
    s.open_log = lambda name: (s.home / f"{name}.log").open("ab")
    s.site("east", {"e1": "catalog,link", "s1": "storage"})
    for flock in "ab":
        s.load("east", flock, {"vm": os.urandom(1 << 20)})
    if not control:
        for n, size in enumerate([1 << 20, 4096, 1024, 1024]):
            with open(root / f"other-program-{n}", "wb", buffering=0) as f:
                try:
                    while f.write(bytes(size)):
                        pass
                except OSError:
                    os.fsync(f.fileno())
    results = {}
    for flock, program in (("a", OLD), ("b", new)):
        s.stop("e1", how=15)
        s.start("e1", program)
        time.sleep(5)
        results[flock] = s.attempt("rm", f"east:{flock}", "--yes", timeout=40), s.exit_status("e1")
        print(program, results[flock])
    if not results["a"][0][0]:
        raise RuntimeError("0.6.0 did not take the deletion either")
    last = (s.home / "e1.log").read_text().strip().splitlines()[-1]
    return results["b"][0][
        0
    ], f"0.6.0 restarts and deletes; the new build: {results['b']}; last log line: {last[-200:]}"


main(trial)
