"""A flock can be snapshotted while a VM with `freeze` waits for the put-off guest that it comes `after`.

In the control it comes after none."""

from bios_disks import entry, flock_of, write_disks
from lose_chunks import lose_by_hand
from real_guests import killing_qemus, shown, vm
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    sector = write_disks(s.home, 1)
    web = vm(s.home, "web", agent=True, more=f"freeze = true\nafter = {[] if control else ['db']}")
    (s.home / "f.toml").write_text(flock_of(entry("db", "data", "root"), web))
    s.run("import", "f.toml", "east")
    lose_by_hand(s, sector)
    s.stop("e"), s.start("e")
    need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 60, "the nodes")
    s.run("launch", "east:f")
    until(lambda: s.run("snapshot", "east:f"), 40)
    is_taken, said = s.attempt("snapshot", "east:f")
    state = shown(s, "east:f", "web")["state"]
    return is_taken, f"web is {state}; the snapshot: {'taken' if is_taken else said}"


main(killing_qemus(trial))
