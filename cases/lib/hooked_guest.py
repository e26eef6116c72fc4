"""A flock `f` whose guest runs under start and stop hooks, and has a file that only a clean shutdown saves."""

from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster, cluster
from hooks import set_hooks, status_by
from real_guests import kill_qemus, load, qemus, tiny, vm
from verdict import need

START = """#!/bin/sh
cd {0}; at={0}/$(basename "$0" .start); [ -e $at.pid ] && exit
qemu-system-x86_64 -M q35 -nodefaults -display none -m 128 -daemonize -pidfile $at.pid \\
  -kernel {1}/vmlinuz -initrd {0}/$2.initrd -append 'console=ttyS0 quiet no_timer_check rdinit=/start' \\
  -serial file:$at.log -monitor unix:$at.mon,server,nowait \\
  -drive "if=virtio,format=raw,werror=stop,rerror=stop,file.driver=nbd,file.export=root,file.reconnect-delay=86400,file.server.type=unix,file.server.path=${{3#*socket=}}"
"""
# As docs/libvirt.md has it: "Ask the VM to shut down unless it is off, and exit 0."
STOP = """#!/bin/sh
at={0}/$(basename "$0" .stop); [ ! -e $at.pid ] || echo system_powerdown | socat - unix:$at.mon
"""
STATUS = status_by('{0}/$(basename "$0" .status).pid')


def log(c: Cluster, site: str) -> str:
    return (c.scratch / f"{site}.log").read_text(errors="replace")


@contextmanager
def hooked_guest(script: str) -> Iterator[Cluster]:
    """At each boot `script` prints the file as FOUND [...], writes `paid` to it, and prints WRITTEN."""
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        start, stop, status = (text.format(c.scratch, tiny()) for text in (START, STOP, STATUS))
        for site in "east", "west":
            set_hooks(
                c, c.nodes(site, "host")[0], f"{site}.", start=start, stop=stop, status=status
            )
        try:
            load(c, "east", "f", vm(c.scratch, "a", script=script))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "WRITTEN" in log(c, "east"), 90, "the guest's write")
            yield c
        finally:
            kill_qemus(c)


def judge_move(c: Cluster) -> tuple[bool, str]:
    """A move must be refused, or else shut the guest down and bring its file."""
    if not c.works("move", "east:f", "west"):
        return True, "the move was refused"
    need(lambda: "WRITTEN" in log(c, "west"), 90, "the guest to boot at west")
    is_kept, is_off = "FOUND [paid]" in log(c, "west"), "FLOCK-OFF" in log(c, "east")
    return (
        is_kept and is_off,
        f"the move succeeded; the guest shut down at east: {is_off}; "
        f"west has its file: {is_kept}; QEMUs that run: {len(qemus(c))}",
    )
