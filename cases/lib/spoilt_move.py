"""Saves and restores a domain under the QEMU hook and QEMU 9 or later, after a live move that has not ended well."""

from collections.abc import Callable

from cluster import Cluster, cluster
from newer_qemu import newer_qemu
from own_libvirt import Libvirt, at_both_sites
from real_guests import load, vm
from two_sites import jobs
from verdict import CONTROL, need

DOMAIN = "default:f:a"
# This libvirt cannot probe that QEMU, so it is shown the system's for that.
EMULATOR = """#!/bin/sh
case "$*" in *"-machine none"*) exec qemu-system-x86_64 "$@" ;; esac
exec {} "$@"
"""


def save_after(
    spoil: Callable[[Cluster, Libvirt, str], object], script: str = ""
) -> tuple[bool, str]:
    """`spoil` is given the source and the job while memory crosses. In the control there is no move."""
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=script))
        emulator = c.scratch / "qemu"
        emulator.write_text(EMULATOR.format(newer_qemu()))
        emulator.chmod(0o755)
        with at_both_sites(c, "f", ["a"]) as hosts:
            for host in hosts.values():
                xml, named = host.home / "default/f/a.xml", f"<emulator>{emulator}</emulator>"
                xml.write_text(xml.read_text().replace("<devices>", f"<devices>{named}"))
            east = hosts["east"]

            def is_sending() -> bool:
                asked = east.virsh("qemu-monitor-command", DOMAIN, '{"execute": "query-migrate"}')
                return '"active"' in asked.stdout

            need(
                lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 200, "the launch"
            )
            need(lambda: "FLOCK-READY" in east.console("a"), 240, "the guest to boot")
            if not CONTROL:
                c.dev("link", "set", "--link", "2mbit")
                job = c.run("move", "east:f", "west", "--live", "--detach")["job"]
                need(is_sending, 240, "its memory to cross")
                spoil(c, east, job)
                need(lambda: all(it["ended"] for it in jobs(c, "east")), 240, "the job's end")
                need(lambda: not is_sending(), 120, "QEMU to stop sending")
            file = str(east.home / "saved")
            for words in ("save", DOMAIN, file), ("restore", file):
                if (done := east.virsh(*words)).returncode:
                    return False, " ".join(done.stderr.split())
            return True, "it was saved and restored"
