"""After the stop hook has asked a guest to shut down, `move` waits for it, also if it has yet to dial a restarted agent."""

import os
import signal

from cluster import cluster
from real_guests import load, qemus, tiny, vm
from verdict import CONTROL, conclude, need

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
# The file stays in the guest's cache until it shuts down.
SCRIPT = """until [ -n "$(pidof dd)" ]; do sleep 0.1; done
echo 0 > /proc/sys/vm/dirty_writeback_centisecs
echo "FOUND [$(cat /mnt/order)]" > /dev/console
echo paid > /mnt/order; echo WRITTEN > /dev/console"""


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        for site in "east", "west":
            host = c.nodes(site, "host")[0]
            with open(c.home / host["name"] / "node/node.toml", "a") as settings:
                for kind, text in ("start", START), ("stop", STOP):
                    hook = c.scratch / f"{site}.{kind}"
                    hook.write_text(text.format(c.scratch, tiny()))
                    hook.chmod(0o755)
                    settings.write(f'{kind}_hook = "{hook}"\n')
            c.kill(host)
            c.dev("start", host["name"])

        def log(site):
            return (c.scratch / f"{site}.log").read_text(errors="replace")

        try:
            load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "WRITTEN" in log("east"), 90, "the guest's write")
            if not CONTROL:
                host = c.nodes("east", "host")[0]
                c.kill(host)
                c.dev("start", host["name"])
                need(
                    lambda: c.run("show", "east:f")["vms"][0]["state"] == "serving", 60, "the agent"
                )
            if not c.works("move", "east:f", "west"):
                return True, "the move was refused"
            need(lambda: "WRITTEN" in log("west"), 90, "the guest to boot at west")
            is_kept, is_off = "FOUND [paid]" in log("west"), "FLOCK-OFF" in log("east")
            return (
                is_kept and is_off,
                f"the move succeeded; the guest shut down at east: {is_off}; "
                f"west has its file: {is_kept}; QEMUs that run: {len(qemus(c))}",
            )
        finally:
            for pid in qemus(c):
                os.kill(pid, signal.SIGKILL)


conclude(check)
