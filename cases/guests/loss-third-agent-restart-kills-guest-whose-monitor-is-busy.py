"""A guest whose QEMU is held up outlives three restarts of its agent.

In the control the agent restarts twice."""

import os
import signal
from contextlib import suppress

from bios_disks import entry, flock_of, write_disks
from real_guests import killing_qemus, qemus, shown
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    write_disks(s.home, 1)
    (s.home / "f.toml").write_text(flock_of(entry("db", "root")))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    [db] = qemus(s, b"virtio-blk")
    for _ in range(2 if control else 3):
        s.stop("h")  # First, since the kernel hangs up on a paused process that loses its parent.
        os.kill(db, signal.SIGSTOP)
        s.start("h")
        need(lambda: shown(s, "east:f", "db")["state"] != "unknown", 60, "the agent")
    until(lambda: db not in qemus(s), 15)
    with suppress(ProcessLookupError):
        os.kill(db, signal.SIGCONT)
    until(lambda: shown(s, "east:f", "db")["state"] in ("running", "off"), 20)
    view, lives = shown(s, "east:f", "db"), db in qemus(s)
    saw = f"its QEMU lives: {lives}; it shows as {view['state']} ({view.get('error')})"
    return lives and view["state"] == "running", saw


main(killing_qemus(trial))
