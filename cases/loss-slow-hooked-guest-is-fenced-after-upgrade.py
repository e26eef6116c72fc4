"""After the stop hook has asked a guest to shut down, `move` waits for it, also if it is slow and its host was upgraded from 0.6.0 under it."""

import os
import signal
import time

from cluster import binary, cluster, old_release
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
# The file stays in the guest's cache until it shuts down, which takes it 24 s, as if a service were slow to stop.
SCRIPT = """until [ -n "$(pidof dd)" ]; do sleep 0.1; done
echo 0 > /proc/sys/vm/dirty_writeback_centisecs
echo "FOUND [$(cat /mnt/order)]" > /dev/console
echo none > /mnt/order; sync; echo paid 1<> /mnt/order;
kill -STOP $(pidof dd); echo WRITTEN > /dev/console
dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
sleep 24; kill -CONT $(pidof dd)"""


def check():
    new = binary()
    if not CONTROL:
        os.environ["FLOCKSHIFT_BIN"] = str(old_release("06ac382"))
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
            # Its file system commits within 5 s, and it then uses no disk.
            time.sleep(8)
            # The control only restarts the nodes.
            c.program = new
            for node in sorted(c.dev("status")["nodes"], key=lambda it: "host" in it["roles"]):
                c.kill(node)
                c.dev("start", node["name"])
            need(lambda: c.run("show", "east:f")["vms"][0]["state"] == "serving", 60, "the agent")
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
