"""The agent's QEMU can open its own disks, and neither the node's key nor another VM's disks, monitor or
console, also once the agent has restarted. With --control it is asked only for its own."""

from pathlib import Path

from cluster import cluster
from monitor_reach import dials, monitor_at, opens_disk, opens_file
from newer_qemu import restart_hosts
from real_guests import console, load, qemus, shown, vm
from verdict import CONTROL, conclude, need

WITH_MONITOR = """#!/bin/sh
case "$*" in *guest=a*) set -- "$@" -qmp unix:{0}/a.qmp,server,nowait; cp {1} {0}/early ;; esac
exec qemu-system-x86_64 "$@"
"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:

        def launch_of(name: str) -> Path:
            (pid,) = qemus(c, f"guest={name}".encode())
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            return Path(words[words.index("-pidfile") + 1]).parent

        key, qemu = c.home / "east-host-1/node/key.pem", c.scratch / "qemu"
        need(key.exists, 0, "the node's key")
        qemu.write_text(WITH_MONITOR.format(c.scratch, key))
        qemu.chmod(0o755)
        restart_hosts(c, "east", qemu=str(qemu))
        load(c, "east", "f", vm(c.scratch, "a", "flock=write"), vm(c.scratch, "b"))
        need(lambda: c.works("launch", "east:f"), 60, "the launch")
        said, other = console(c, "east:f", "a"), shown(c, "east:f", "b")
        ask, opened = monitor_at(c.scratch / "a.qmp"), set()
        for is_restarted in False, True:
            if is_restarted:
                restart_hosts(c, "east")
            writes = said().count("FLOCK-WROTE")
            need(lambda then=writes: said().count("FLOCK-WROTE") > then + 1, 120, "its writes")
            need(lambda: opens_disk(ask, launch_of("a") / "disk.sock"), 0, "its own disk")
            if CONTROL:
                continue
            agent = c.nodes("east", "host")[0]["pid"]
            tried = {
                "the key as it starts": (c.scratch / "early").exists(),
                "the key": opens_file(ask, key),
                "the key through /proc": opens_file(ask, f"/proc/{agent}/root{key}"),
                "the admin's token": opens_file(ask, c.home / "config.toml"),
                "b's console": opens_file(ask, other["console"]),
                "b's URI": opens_disk(ask, other["disks"][0]["nbd_uri"].split("socket=")[1]),
                "b's disk": opens_disk(ask, launch_of("b") / "disk.sock"),
                "b's monitor": not is_restarted and dials(ask, launch_of("b") / "qmp.sock"),
            }
            opened |= {what for what, is_open in tried.items() if is_open}
        return not opened, f"apart from its own disk, a's QEMU opened {sorted(opened) or 'nothing'}"


conclude(check)
