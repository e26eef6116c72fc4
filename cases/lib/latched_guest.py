"""A libvirt guest that has moved live, and whose source's agent died before it heard of that."""

import json

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, need, until

DOMAIN = "default:f:a"
DELETE_LATCH = {"execute": "blockdev-del", "arguments": {"node-name": "flockshift-latch"}}


def runs_once_after(commands: list[dict[str, object]]) -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "600ms") as c:
        hosts = {}
        try:
            load(c, "east", "f", vm(c.scratch, "a", script="while sleep 0.2; do echo TICK; done"))
            east = hosts["east"] = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
            # The source's agent dies once the guest runs at west, and before it has heard of that.
            hook, node = c.scratch / "arrive", c.nodes("west", "host")[0]
            hook.write_text(f"#!/bin/sh\nkill -9 {c.nodes('east', 'host')[0]['pid']}\n")
            hook.chmod(0o755)
            with open(c.home / node["name"] / "node/node.toml", "a") as settings:
                settings.write(f'arrive_hook = "{hook}"\n')
            west = hosts["west"] = Libvirt(c, node, "f", ["a"])
            c.run("launch", "east:f", "--disks-only")
            need(lambda: "TICK" in east.console("a"), 120, "the guest")
            c.run("move", "east:f", "west", "--live", "--max-pause", "30s")
            need(lambda: "TICK" in west.console("a"), 60, "the guest at west")
            need(lambda: DOMAIN in east.virsh("list").stdout, 0, "the domain that stayed behind")
            for command in [] if CONTROL else commands:
                east.virsh("qemu-monitor-command", DOMAIN, json.dumps(command))
            before = east.console("a").count("TICK")
            resumed = east.virsh("resume", DOMAIN)
            runs = until(lambda: east.console("a").count("TICK") > before, 10)
            said = " ".join((resumed.stdout + resumed.stderr).split())
            return not runs, f"it runs at {'both sites' if runs else 'west only'}: {said}"
        finally:
            kill_qemus(c)
            for host in hosts.values():
                host.close()
