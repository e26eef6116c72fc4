"""`launch` starts no second copy of a running guest whose restarted agent is short of descriptors, and does not serve it yet.

In the control the agent serves it."""

import resource
from pathlib import Path

from bios_disks import await_nodes
from cluster import uris
from real_guests import shown
from sites_by_hand import main
from verdict import need


def trial(s, control):
    hook = s.home / "start"
    hook.write_text(f"#!/bin/sh\necho $3 >> {s.home}/starts\n")
    hook.chmod(0o755)
    s.site("east", {"e": "catalog,link,storage"})
    for host in "h1", "h2":
        s.join("east", host, "host", more=["--start-hook", hook])
    await_nodes(s)
    s.load("east", "f", {"db": b"x" * 4096})
    launched = s.run("launch", "east:f", "--disks-only")
    host, socket = launched["vms"][0]["host"], Path(uris(launched)["db", "root"].split("=")[1])
    s.stop(host)
    if not control:
        # A limit that kept it from listening could also keep it from joining the site.
        socket.unlink()
        socket.mkdir()
    s.start(host)
    await_nodes(s)
    if not control:
        need(lambda: shown(s, "east:f", "db")["state"] == "starting", 60, "the agent")
        resource.prlimit(s.nodes[host]["process"].pid, resource.RLIMIT_NOFILE, (3, 3))
    said = s.attempt("launch", "east:f", "--disks-only")
    guests = len(set((s.home / "starts").read_text().split()))
    now = shown(s, "east:f", "db")["host"]
    return (guests, now) == (1, host), f"{guests} guests, from {host} to {now}; {said!s:.150}"


main(trial)
