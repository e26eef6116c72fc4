"""A BIOS guest that a drain has moved can reboot, also if its data disk's first sector is lost.

In the control it is not lost."""

from bios_disks import entry, flock_of, printing, write_disks
from lose_chunks import lose_by_hand
from real_guests import console, kill_qemus
from sites_by_hand import main
from verdict import need, until

# Waits 2 s, and resets the machine.
REBOOT = bytes.fromhex("fbb486b91e0031d2cd15baf90cb006ee")


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    sector = write_disks(s.home, 1, printing(b"BOOTED") + REBOOT)
    (s.home / "f.toml").write_text(flock_of(entry("a", "data", "root")))
    s.run("import", "f.toml", "east")
    try:
        s.run("launch", "east:f")
        need(lambda: console(s, "east:f", "a")().count("BOOTED") > 1, 60, "a reboot")
        if not control:
            lose_by_hand(s, sector)
        s.stop("e"), s.start("e")
        need(lambda: s.status("east"), 60, "the site")
        s.join("east", "h2", "host")
        need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 60, "the hosts")
        s.run("node", "drain", "east", "h1", "--wait")
        log = console(s, "east:f", "a")
        until(lambda: log().count("BOOTED") > 1, 45)
        boots = log().count("BOOTED")
        return boots > 1, f"it reboots every few seconds, and has booted {boots} times on h2"
    finally:
        s.stop(*s.nodes)
        kill_qemus(s)


main(trial)
