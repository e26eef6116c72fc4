"""Under the QEMU hook and QEMU 9 or later, `virsh save` and `restore` still work for a domain whose live move was
cancelled. In the control there is no move."""

from cluster import cluster
from newer_qemu import newer_qemu
from own_libvirt import at_both_sites
from real_guests import load, vm
from two_sites import jobs
from verdict import CONTROL, conclude, need

DOMAIN = "default:f:a"
# This libvirt cannot probe that QEMU, so it is shown the system's for that.
EMULATOR = """#!/bin/sh
case "$*" in *"-machine none"*) exec qemu-system-x86_64 "$@" ;; esac
exec {} "$@"
"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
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
                c.run("job", "cancel", job)
                need(lambda: all(it["ended"] for it in jobs(c, "east")), 240, "the job's end")
                need(lambda: not is_sending(), 120, "QEMU to stop sending")
            file = str(east.home / "saved")
            for words in ("save", DOMAIN, file), ("restore", file):
                if (done := east.virsh(*words)).returncode:
                    return False, " ".join(done.stderr.split())
            return True, "it was saved and restored"


conclude(check)
