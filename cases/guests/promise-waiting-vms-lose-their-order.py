"""VMs that come `after` a guest whose boot is put off wait through their agents' restarts, a drain,
a failed `stop`, and the stop of a VM between them. Others run, and all do once the link heals.

In the control nothing disturbs them."""

import time

from bios_disks import entry, flock_of, heal, launch_across_cut, running_clones, write_disks
from client_tools import finish
from cluster import cluster
from real_guests import qemus, shown
from verdict import CONTROL, conclude, need, until

WEBS = [f"web{n}" for n in range(4)]
FLOCK = flock_of(
    entry("db", "data", "root"),
    entry("dns", "empty"),
    entry("mail", "empty", after=["dns"]),
    entry("app", "empty", after=["db"]),
    *[entry(web, "empty", after=["app", "dns"]) for web in WEBS],
)
UNRELATED = {"dns", "mail"}


def disturbances(c):
    yield "the launch"
    if CONTROL:
        return
    c.run("stop", "west:g", "--vm", "app", "--force")
    yield "the stop of app"
    for node in c.nodes("west", "host"):
        c.kill(node)
        time.sleep(3)
        c.dev("start", node["name"])
        yield f"the restart of {node['name']}"
    c.run("node", "drain", "west", shown(c, "west:g", "db")["host"], "--wait", timeout=120)
    yield "the drain of db's host"
    need(lambda: not c.works("stop", "west:g", "--timeout", "5s"), 0, "a stop that mail ignores")
    yield "the failed stop"


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "20ms", "--cache", "64MiB") as c:
        (c.scratch / "empty.raw").write_bytes(bytes(1 << 20))
        write_disks(c.scratch, 8)
        finish(launch_across_cut(c, FLOCK)[1])
        for event in disturbances(c):
            need(lambda: set(running_clones(c)) >= UNRELATED, 60, f"the others, after {event}")
            if early := until(lambda: set(running_clones(c)) - UNRELATED, 14, 0.5):
                return False, f"after {event}, {sorted(early)} ran before db"
        heal(c)
        wanted = {"db", *WEBS, *UNRELATED, *["app"] * CONTROL}
        until(lambda: set(running_clones(c)) == wanted, 90, 0.5)
        names, count = running_clones(c), len(qemus(c, b"virtio-blk"))
        return set(names) == wanted and count == len(wanted), f"{count} QEMUs run {names}"


conclude(check)
