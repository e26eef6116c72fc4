"""Nodes keep their racks through a restore, as they do their addresses and roles.

Nine nodes are given three racks after the backup, or before it in the control. A snapshot that is
saved after the restore and a restart must outlive the loss of one rack.
"""

import os
import time

from sites_by_hand import Sites, main
from verdict import need

RACKS = {f"s{number}": f"r{number % 3}" for number in range(1, 10)}


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def restart() -> None:
        sites.stop(*RACKS)
        for name in RACKS:
            sites.start(name)
        time.sleep(3)
        sites.settle("east")

    backup = sites.home / "backup"
    sites.found("east", "e1", "catalog,link")
    sites.seat_catalog_apart("east")
    for name in RACKS:
        sites.join("east", name, "storage", start=False)
    restart()
    if not control:
        sites.run("site", "backup", "east", backup)
    for name, rack in RACKS.items():
        sites.nodes[name]["more"] = ["--rack", rack]
        sites.rejoin(name)
    restart()
    if control:
        sites.run("site", "backup", "east", backup)
    sites.restart_restored("e1", backup)
    restart()
    sites.run("gc", "east")
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    status = sites.settle("east")
    racks = {it["name"]: it["rack"] for it in status["nodes"] if it["name"] in RACKS}
    print(status["state"], racks)

    lost = [name for name, rack in RACKS.items() if rack == "r0"]
    sites.stop(*lost)
    for name in lost:
        sites.run("node", "remove", "east", name, "--force")
    found = need(lambda: verify(sites), 90, "an answer from `verify`")
    return found == "whole", f"after the loss of one rack: {found}"


def verify(sites: Sites) -> str | None:
    if damaged := sites.status("east")["damaged"]:
        return f"{damaged} damaged"
    return "whole" if sites.run("verify", "east:shop@one")["ok"] else None


main(trial)
