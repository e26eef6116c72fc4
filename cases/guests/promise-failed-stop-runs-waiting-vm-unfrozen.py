"""A `stop` that times out does not set a waiting VM running, which a snapshot would then not freeze.

In the control there is no `stop`."""

import os
import signal

from bios_disks import await_nodes, entry, flock_of, image, printing, write_disks
from lose_chunks import lose_by_hand
from real_guests import console, killing_qemus, qemus, shown
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    sector = write_disks(s.home, 1)
    (s.home / "own.raw").write_bytes(image(printing(b"BEGUN")))
    web = entry("web", "own", after=["db"]) + "freeze = true\n"
    (s.home / "f.toml").write_text(flock_of(entry("db", "data", "root"), web))
    s.run("import", "f.toml", "east")
    lose_by_hand(s, sector)
    s.stop("e"), s.start("e")
    await_nodes(s)
    s.run("launch", "east:f")
    [qemu], said = need(lambda: qemus(s, b"virtio-blk"), 10, "web's QEMU"), None
    if not control:
        os.kill(qemu, signal.SIGSTOP)
        _, said = s.attempt("stop", "east:f", "--timeout", "2s")
        os.kill(qemu, signal.SIGCONT)
    runs = bool(until(lambda: "BEGUN" in console(s, "east:f", "web")(), 10))
    is_taken, _ = s.attempt("snapshot", "east:f")  # It has no agent that could freeze it.
    web = shown(s, "east:f", "web")
    return not runs, (
        f"web runs: {runs}; shown as {web['state']} ({web.get('error')}); "
        f"a snapshot was taken: {is_taken}; stop: {said}"
    )


main(killing_qemus(trial))
