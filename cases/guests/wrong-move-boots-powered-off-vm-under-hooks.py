"""Under start and stop hooks too, `move` leaves a guest off that had powered itself off."""

import time

from cluster import cluster
from hooks import set_hooks, status_by
from real_guests import kill_qemus, load, tiny, vm
from verdict import CONTROL, conclude, need, until

START = """#!/bin/sh
cd {0}; [ -e $2.pid ] && exit
qemu-system-x86_64 -M q35 -nodefaults -display none -m 128 -daemonize -pidfile {0}/$2.pid -name {1}/ \\
  -kernel {2}/vmlinuz -initrd {0}/$2.initrd -append 'console=ttyS0 quiet no_timer_check rdinit=/start' \\
  -chardev file,id=c,append=on,path={0}/$2.log -serial chardev:c -monitor unix:{0}/$2.mon,server,nowait \\
  -drive "if=virtio,format=raw,file=$3"
"""
STOP = """#!/bin/sh
cd {0}; while [ -e $2.pid ]; do echo system_powerdown | socat - unix:$2.mon; sleep 0.5; done; exit 0
"""
OFF_ONCE = 'sleep 3; [ "$(cat /mnt/boots)" = 1 ] && sync && poweroff -f'


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        start, stop = (text.format(c.scratch, c.home, tiny()) for text in (START, STOP))
        for node in c.nodes("east", "host") + c.nodes("west", "host"):
            set_hooks(c, node, start=start, stop=stop, status=status_by(f"{c.scratch}/$2.pid"))

        def log(name):
            return (c.scratch / f"{name}.log").read_text(errors="replace")

        try:
            load(c, "east", "f", vm(c.scratch, "a"), vm(c.scratch, "b", script=OFF_ONCE))
            c.run("launch", "east:f", "--disks-only")
            need(
                lambda: "FLOCK-READY" in log("a") and not (c.scratch / "b.pid").exists(),
                90,
                "b to power off",
            )
            time.sleep(2)
            if CONTROL:
                c.run("stop", "east:f", "--vm", "b")
            c.run("move", "east:f", "west")
            need(lambda: "boot 2" in log("a"), 90, "a to boot at west")
            booted = until(lambda: "boot 2" in log("b"), 10)
            return (
                not booted,
                f"b had powered off at east; at west it has {'' if booted else 'not '}booted",
            )
        finally:
            kill_qemus(c)


conclude(check)
