"""A `verify` whose flock is deleted meanwhile does not report lost data.

A paused link node makes the `verify` long. In the control only the snapshot is deleted."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import main


def trial(s, control):
    def load():
        with open(s.home / "a.raw", "wb") as file:
            for span in range(200):
                os.pwrite(file.fileno(), os.urandom(4096), span << 22)
        s.run("import", "f.toml", "east", "--snapshot", "one")

    s.site("east", {"c": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.join("east", "l2", "link")
    disks = '[{ name = "a", image = "a.raw" }]'
    (s.home / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "vm"\ndisks = {disks}\n')
    load()
    s.settle("east")
    with ThreadPoolExecutor() as pool:
        s.signal("l2", signal.SIGSTOP)
        verify = pool.submit(s.attempt, "verify", "east:f@one")
        time.sleep(1)
        if control:
            s.run("rm", "east:f@one", "--yes")
        else:
            s.run("rm", "east:f", "--yes")
            load()
        for _ in range(3):
            s.run("gc", "east")
        s.signal("l2", signal.SIGCONT)
        is_ok, said = verify.result()
    status = s.status("east")
    is_right = (is_ok or "no good copy" not in said) and not status["damaged"]
    return (
        is_right,
        f"verify: {said}; status is then {status['state']}, damaged: {status['damaged']}",
    )


main(trial)
