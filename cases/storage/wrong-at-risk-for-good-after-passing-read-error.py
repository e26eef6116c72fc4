"""Once read errors on the storage nodes have passed and `verify` finds three good copies of everything, the site is healthy again."""

import os
import subprocess
import time

from sites_by_hand import main
from verdict import until

STORES = ["s1", "s2", "s3"]


def trial(s, control):  # In the control the reads fail with ETIMEDOUT instead of EIO.
    s.site("east", {"c": "catalog,link", **dict.fromkeys(STORES, "storage")})
    image = os.urandom(8 << 20)
    s.load("east", "f", {"vm": image})
    s.settle("east")
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                str(s.nodes[name]["process"].pid),
                *[
                    word
                    for pack in (s.home / name / "data/store/packs").iterdir()
                    for word in ("-P", pack)
                ],
                "-e",
                "trace=pread64",
                "-e",
                f"inject=pread64:error={'ETIMEDOUT' if control else 'EIO'}",
            ]
        )
        for name in STORES
    ]
    try:
        time.sleep(2)
        s.attempt("export", "east:f@one", s.home / "out", timeout=3)
        time.sleep(2)
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
    time.sleep(5)
    copies = s.run("verify", "east:f@one")["copies_min"]
    s.run("gc", "east"), s.run("gc", "east")
    healthy = until(lambda: s.status("east")["healthy"], int(os.environ.get("WAIT", 60)))
    status = s.status("east")
    return bool(healthy), (
        f"verify counts {copies} copies; after two gc: {status['state']}, damaged {status['damaged']}, "
        f"{status['problems']}; ok-to-stop s1: {s.attempt('node', 'ok-to-stop', 'east', 's1')}"
    )


main(trial)
