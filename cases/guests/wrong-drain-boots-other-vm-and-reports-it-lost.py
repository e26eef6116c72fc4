"""A drain that moved its guest with its memory reports no loss, also if another VM of the flock had failed to boot."""

import subprocess

from bridged_guests import bridged
from real_guests import console, load, shown, vm
from two_sites import attempt, launch_on_two_hosts
from verdict import CONTROL, conclude, enter_namespace, need

enter_namespace()
NIC = 'nics = [{ mac = "52:54:00:0a:00:01", network = "br-late" }]'


def add_bridge():
    subprocess.run(["ip", "link", "add", "br-late", "up", "type", "bridge"], check=True)


def check():
    with bridged("--nodes", 3, "--hosts", 2, "--cache", "64MiB") as c:
        launch_on_two_hosts(c, "f")  # Each VM goes back to its host at the next launch.
        c.run("stop", "east:f")
        guests = vm(c.scratch, "a"), vm(c.scratch, "b", more=NIC)
        load(c, "east", "f", *guests, flags=("--update", "--discard"))
        if CONTROL:
            add_bridge()
        attempt(c, "launch", "east:f")  # b does not boot, since its bridge is missing. a runs.
        if not CONTROL:
            add_bridge()
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 90, "a", 1)
        a, b = shown(c, "east:f", "a"), shown(c, "east:f", "b")
        need(lambda: a["host"] != b["host"], 0, "the VMs on different hosts")
        _, error = attempt(c, "node", "drain", "east", a["host"], "--wait", timeout=60)
        after = shown(c, "east:f", "b")["state"]
        return (
            not error,
            f"drain of a's host: {error or 'ok'}; b, on the other host, was {b['state']} and is {after}",
        )


conclude(check)
