"""Guests that have halted, and so write to none of their memory."""

import time

from bios_disks import entry, flock_of, printing, write_disks
from real_guests import console
from sites_by_hand import Sites
from verdict import need

VMS = "abcdefgh"


def launch(s: Sites, memory: str) -> None:
    write_disks(s.home, 1, printing(b"BOOTED"))
    flock = flock_of(*[entry(vm, "root") for vm in VMS])
    (s.home / "f.toml").write_text(flock.replace("64MiB", memory))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")


def await_halts(s: Sites) -> None:
    need(lambda: all("BOOTED" in console(s, "east:f", vm)() for vm in VMS), 60, "the boots")
    time.sleep(2)
