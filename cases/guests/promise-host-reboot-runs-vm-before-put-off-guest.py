"""After a host's reboot, a VM does not run before the BIOS guest that it comes `after`.

In the control no sector is lost."""

import shutil
import time

from bios_disks import entry, flock_of, running, write_disks
from lose_chunks import lose_by_hand
from real_guests import kill_qemus, qemus
from sites_by_hand import main
from verdict import need, until

FLOCK = flock_of(entry("db", "data", "root"), entry("web", "root", after=["db"]))


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    sector = write_disks(s.home, 1)
    (s.home / "f.toml").write_text(FLOCK)
    s.run("import", "f.toml", "east", "--snapshot", "one")
    s.run("launch", "east:f")
    try:
        s.stop("h")
        need(lambda: qemus(s), 0, "the guests")
        kill_qemus(s)
        time.sleep(1)
        shutil.rmtree(s.home / "h/r")
        if not control:
            lose_by_hand(s, sector)
        s.stop("e"), s.start("e"), s.start("h")
        first = until(lambda: running(s.run("show", "east:f")), 45, 0.5)
        vms = [(vm["name"], vm["state"], vm["error"]) for vm in s.run("show", "east:f")["vms"]]
        return first != ["web"], f"after the reboot: {vms}"
    finally:
        s.attempt("stop", "east:f", "--force", timeout=30)


main(trial)
