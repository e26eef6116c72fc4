# Expected to fail: see the known issues in the README.
"""A drain moves idle guests of 2 GiB, with no fault at all.

In the control they have 128 MiB."""

import time

from bios_disks import entry, flock_of, printing, write_disks
from real_guests import console, killing_qemus
from sites_by_hand import main
from verdict import need

VMS = "abcdefgh"


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    write_disks(s.home, 1, printing(b"BOOTED"))
    flock = flock_of(*[entry(vm, "root") for vm in VMS])
    (s.home / "f.toml").write_text(flock.replace("64MiB", "128MiB" if control else "2GiB"))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    s.join("east", "h2", "host")
    s.settle("east")
    need(lambda: all("BOOTED" in console(s, "east:f", vm)() for vm in VMS), 60, "the boots")
    time.sleep(2)
    is_drained, said = s.attempt("node", "drain", "east", "h1", "--wait")
    return is_drained, f"the drain: {said}"


main(killing_qemus(trial))
