"""Under start and stop hooks, a guest that shuts down just after a move's --timeout is started again, by itself or by `launch`."""

import time

from cluster import cluster
from hooks import set_hooks, status_by
from real_guests import kill_qemus, load, qemus, shown, tiny, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)

# As the packaged hooks: one starts the VM unless it runs, and the other presses its power button and waits.
START = """#!/bin/sh
cd {0}; [ -e pid ] && exit
qemu-system-x86_64 -M q35 -nodefaults -display none -m 128 -daemonize -pidfile {0}/pid -name {1}/ \\
  -kernel {2}/vmlinuz -initrd {0}/a.initrd -append 'console=ttyS0 quiet no_timer_check rdinit=/start flock=deaf' \\
  -chardev file,id=c,append=on,path={0}/console -serial chardev:c -monitor unix:{0}/monitor,server,nowait \\
  -drive "if=virtio,format=raw,file=$3"
"""
STOP = """#!/bin/sh
cd {0}; echo system_powerdown | socat - unix:monitor
while [ -e pid ]; do sleep 0.2; done
"""
# It takes 10 s to shut down.
SCRIPT = """dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
sleep 10; sync; echo GOING-OFF; poweroff -f"""


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        start, stop = (text.format(c.scratch, c.home, tiny()) for text in (START, STOP))
        for node in c.nodes("east", "host") + c.nodes("west", "host"):
            set_hooks(c, node, start=start, stop=stop, status=status_by(f"{c.scratch}/pid"))
        try:
            load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
            c.run("launch", "east:f", "--disks-only")

            def log():
                return (c.scratch / "console").read_text(errors="replace")

            need(lambda: "FLOCK-READY" in log(), 90, "the guest")
            time.sleep(1)
            moved = c.works(
                "move", "east:f", "west", "--timeout", "60s" if CONTROL else "4s", timeout=120
            )
            need(lambda: "GOING-OFF" in log(), 60, "the guest to shut down")
            if until(lambda: "boot 2" in log(), 30):
                return (
                    True,
                    f"the move {'succeeded' if moved else 'failed'}, and the guest was started again",
                )
            launched = c.works("launch", "east:f", "--disks-only")
            if until(lambda: "boot 2" in log(), 20):
                return True, "`launch` started the guest again"
            return False, (
                f"the move failed and the guest shut down 6 s later; `launch` {'succeeded' if launched else 'failed'}, "
                f"`show` says {shown(c, 'east:f', 'a')['state']}, and {len(qemus(c))} QEMUs run"
            )
        finally:
            kill_qemus(c)


conclude(check)
