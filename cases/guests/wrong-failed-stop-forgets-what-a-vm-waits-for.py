"""After a `stop` that timed out, a waiting VM still says whom it waits for, and waits through a restart of that one's agent.

In the control there is no `stop`."""

import os
import signal
import time

from bios_disks import await_nodes, entry, flock_of, write_disks
from lose_chunks import lose_by_hand
from real_guests import killing_qemus, qemus, shown
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host", "h2": "host"})
    sector = write_disks(s.home, 1)
    db, web = entry("db", "data", "root"), entry("web", "root", after=["db"])
    db = db.replace("64MiB", "2GiB")  # So that no host is fast enough to be given both.
    (s.home / "f.toml").write_text(flock_of(db, web))
    s.run("import", "f.toml", "east")
    lose_by_hand(s, sector)
    s.stop("e"), s.start("e")
    await_nodes(s)
    hosts = {vm["name"]: vm["host"] for vm in s.run("launch", "east:f")["vms"]}
    need(lambda: hosts["db"] != hosts["web"], 0, "two hosts")
    [qemu] = need(lambda: qemus(s, b"virtio-blk"), 10, "web's QEMU")
    before = shown(s, "east:f", "web")["error"]
    time.sleep(2)
    if not control:
        os.kill(qemu, signal.SIGSTOP)
        need(lambda: not s.attempt("stop", "east:f", "--timeout", "2s")[0], 0, "`stop` to fail")
        os.kill(qemu, signal.SIGCONT)
    time.sleep(3)
    after = shown(s, "east:f", "web").get("error")
    s.stop(hosts["db"])
    time.sleep(3)
    s.start(hosts["db"])
    await_nodes(s)
    runs = bool(until(lambda: shown(s, "east:f", "web")["state"] == "running", 5))
    db = shown(s, "east:f", "db")["state"]
    saw = f"web said {before!r}, then {after!r}; it runs: {runs}; db is {db}"
    return before == after and not runs, saw


main(killing_qemus(trial))
