"""A VM that a failed launch has left unbegun does not run in a drain, ahead of the put-off guest that it comes `after`.

In the control no VM fails."""

from bios_disks import await_nodes, entry, flock_of, running, write_disks
from lose_chunks import lose_by_hand
from real_guests import killing_qemus
from sites_by_hand import main


def trial(s, control):
    def states():
        return [
            (v["name"], v["host"], v["state"], v["error"]) for v in s.run("show", "east:f")["vms"]
        ]

    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    sector = write_disks(s.home, 1)
    (s.home / "kernel").write_bytes(b"no kernel")
    bad = entry("bad", "root") + ("" if control else 'kernel = "kernel"\n')
    vms = entry("db", "data", "root"), bad, entry("web", "root", after=["db"])
    (s.home / "f.toml").write_text(flock_of(*vms))
    s.run("import", "f.toml", "east")
    lose_by_hand(s, sector)
    s.stop("e"), s.start("e")
    await_nodes(s)
    print(s.attempt("launch", "east:f")[0], states())
    s.join("east", "h2", "host")
    await_nodes(s)
    print(s.attempt("node", "drain", "east", "h1", "--wait"))
    return "web" not in running(s.run("show", "east:f")), f"after the drain: {states()}"


main(killing_qemus(trial))
