"""A VM still waits for the put-off guest that it comes `after` if its new host's agent restarts in a drain.

In the control no agent restarts."""

from bios_disks import await_nodes, entry, flock_of, write_disks
from lose_chunks import lose_by_hand
from real_guests import killing_qemus, shown
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    sector = write_disks(s.home, 1)
    db, web = entry("db", "data", "root"), entry("web", "root", after=["db"])
    dns = entry("dns", "root").replace("64MiB", "2GiB")
    (s.home / "f.toml").write_text(flock_of(db, web, dns))
    s.run("import", "f.toml", "east")
    lose_by_hand(s, sector)
    s.stop("e"), s.start("e")
    await_nodes(s)
    s.run("launch", "east:f")
    s.join("east", "h2", "host"), s.join("east", "h3", "host")
    await_nodes(s)
    s.run("node", "drain", "east", "h1")
    need(lambda: shown(s, "east:f", "web")["host"] != "h1", 30, "web's new host", 0)
    if not control:
        host = shown(s, "east:f", "web")["host"]
        s.stop(host), s.start(host)
    need(lambda: all(job["ended"] for job in s.run("job", "ls", "east")["jobs"]), 90, "its end")
    runs = until(lambda: shown(s, "east:f", "web")["state"] == "running", 3)
    vms = {vm["name"]: (vm["host"], vm["state"]) for vm in s.run("show", "east:f")["vms"]}
    return not runs, str(vms)


main(killing_qemus(trial))
