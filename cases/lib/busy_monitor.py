"""A launch that fails beside a guest whose QEMU has yet to answer its new agent. An older site is upgraded on the way."""

import os
import signal
import time

from bios_disks import entry, flock_of, write_disks
from cluster import binary
from real_guests import qemus, shown
from verdict import need


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    write_disks(s.home, 1)
    (s.home / "kernel").write_bytes(b"no kernel")
    bad = entry("bad", "root") + 'kernel = "kernel"\n'
    (s.home / "f.toml").write_text(flock_of(entry("db", "root"), bad))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f", "--vm", "db")
    [db] = qemus(s, b"virtio-blk")
    s.stop("h")  # First, since the kernel hangs up on a paused process that loses its parent.
    if not control:
        os.kill(db, signal.SIGSTOP)
    if s.program != binary():
        s.program = binary()
        s.stop("e")
        s.start("e")
    s.start("h")
    need(lambda: shown(s, "east:f", "db")["state"] != "unknown", 60, "the agent")
    time.sleep(3)
    need(lambda: db in qemus(s), 0, "the QEMU to outlive its agent")
    _, said = s.attempt("launch", "east:f", "--vm", "bad")
    state = shown(s, "east:f", "db")["state"]
    return db in qemus(s), f"db's QEMU lives: {db in qemus(s)}; its state: {state}; launch: {said}"
