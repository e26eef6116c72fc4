"""A drain that meets a QEMU which is held up ends, at the latest once it is called off, and the flock can be snapshotted.

In the control there is no drain."""

import os
import signal
import time

from bios_disks import entry, flock_of, write_disks
from real_guests import killing_qemus, qemus
from sites_by_hand import main


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    write_disks(s.home, 1)
    (s.home / "f.toml").write_text(flock_of(entry("db", "root"), entry("web", "root")))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    s.join("east", "h2", "host")
    s.settle("east")
    os.kill(qemus(s, b"virtio-blk")[0], signal.SIGSTOP)
    if not control:
        s.run("node", "drain", "east", "h1")
        time.sleep(5)
        s.run("node", "maintenance", "east", "h1", "off")
    is_taken, said = s.attempt("snapshot", "east:f@x", timeout=90)
    jobs = [(job["kind"], job["state"]) for job in s.run("job", "ls", "east")["jobs"]]
    return is_taken, f"snapshot: {said}; jobs: {jobs}"


main(killing_qemus(trial))
