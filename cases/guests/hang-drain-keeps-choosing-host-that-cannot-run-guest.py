"""A `node drain` takes a guest to a host that can run it, if the site has one with room."""

import re

from client_tools import attempt
from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need

UEFI = 'firmware_vars = "/usr/share/OVMF/OVMF_VARS_4M.fd"'


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 3, "--cache", "64MiB") as c:
        with open("/proc/meminfo") as info:
            half = int(info.readline().split()[1]) // 2
        load(c, "east", "other", vm(c.scratch, "big", memory=f"{half}KiB"))
        busy = c.run("launch", "east:other", "--disks-only")["vms"][0]["host"]
        load(c, "east", "shop", vm(c.scratch, "db", memory="256MiB", more=UEFI))
        source = c.run("launch", "east:shop")["vms"][0]["host"]
        if not CONTROL:  # The empty host has the 2 MB build of OVMF.
            (empty,) = (
                host for host in c.nodes("east", "host") if host["name"] not in (busy, source)
            )
            settings = c.home / empty["name"] / "node/node.toml"
            settings.write_text(re.sub("OVMF_CODE_4M", "OVMF_CODE", settings.read_text()))
            c.kill(empty)
            c.dev("start", empty["name"])
        need(lambda: "FLOCK-READY" in console(c, "east:shop", "db")(), 180, "the boot")
        drains = [attempt(c, "node", "drain", "east", source, "--wait") for _ in range(4)]
        now = shown(c, "east:shop", "db")["host"]
        if now == source:  # As the drain's error advises.
            c.run("stop", "east:shop")
            print(
                "launches:",
                [attempt(c, "launch", "east:shop")[1].get("error", "ok")[:50] for _ in range(3)],
            )
        return now != source, f"after 4 drains of {source} the guest is on {now}; {drains[-1][1]}"


conclude(check)
