"""A `launch` that fails does not stop a flock whose guest runs, and waits for a restarted agent to serve its disks.

In the control nothing is in the way of its socket."""

from pathlib import Path

from bios_disks import await_nodes
from cluster import uris
from real_guests import shown
from sites_by_hand import main
from verdict import until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage"})
    s.join("east", "h", "host", more=["--start-hook", "/bin/true"])
    await_nodes(s)
    s.load("east", "f", {"db": b"x" * 4096})
    before = uris(s.run("launch", "east:f", "--disks-only"))
    socket = Path(before["db", "root"].split("socket=")[1])
    s.stop("h")
    if not control:
        socket.unlink()
        socket.mkdir()
    s.start("h")
    await_nodes(s)
    said = s.attempt("launch", "east:f", "--disks-only")
    if socket.is_dir():
        socket.rmdir()
    s.run("launch", "east:f", "--disks-only")
    is_back = until(lambda: uris(s.run("show", "east:f")) == before, 15)
    return bool(is_back), f"{said!s:.200}; then {shown(s, 'east:f', 'db')}, after {before}"


main(trial)
