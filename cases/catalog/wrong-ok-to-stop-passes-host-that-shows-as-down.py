"""`ok-to-stop` refuses a host whose VMs are running and writing, also while the host only shows as down.

The host cannot reach the catalog's leader, or with --shut-port accepts no new connections. Needs root."""

import os
import sys

from partitioned_sites import connect, main
from verdict import need


def trial(sites, control):
    server = "catalog,link,storage"
    sites.site("east", {"e1": server, "e2": server, "e3": server, "h1": "host"})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    disk = connect(sites, "east:shop", 60)
    if not control:
        if "--shut-port" in sys.argv:
            sites.drop([f"ip daddr {sites.ip('h1')} tcp flags syn / syn,ack"])
        else:
            sites.cut(["e1"], ["h1"])  # The founder leads.
        need(lambda: "h1: down" in str(sites.status("east")["problems"]), 60, "h1 to show as down")
    disk.write(0, b"a" * 4096)
    disk.flush()
    may_stop, said = sites.attempt("node", "ok-to-stop", "east", "h1")
    disk.write(0, b"b" * 4096)
    disk.flush()
    return not may_stop, f"h1 serves a VM whose writes are acknowledged; ok-to-stop h1: {said}"


main(trial)
