"""A VM has one hypervisor, also if its agent is killed while a start hook that starts it "unless it runs" is at work."""

import re
import subprocess

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks
from real_guests import kill_qemus, load, qemus, tiny, vm
from verdict import CONTROL, conclude, need, until

# It looks whether the VM runs, takes a while to prepare, and starts it.
START = """#!/bin/sh
cd {0}; [ -e pid ] && kill -0 "$(cat pid)" && exit
echo $$ >> hooks; sleep 8
qemu-system-x86_64 -M q35 -nodefaults -display none -m 128 -serial file:{0}/$$.console \\
  -kernel {1}/vmlinuz -initrd {0}/$2.initrd -append 'console=ttyS0 quiet no_timer_check rdinit=/start' \\
  -drive "if=virtio,format=raw,file=$3" &
echo $! > pid
"""
SCRIPT = """while id=$(cat /proc/sys/kernel/random/uuid) && echo $id >> /mnt/log && sync; do
  echo "SYNCED $id."; sleep 0.5
done"""


def check():  # In the control the agent is not killed.
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        set_hooks(c, c.nodes("east", "host")[0], start=START.format(c.scratch, tiny()))
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))

        def syncs():
            consoles = c.scratch.glob("*.console")
            return [re.findall(r"SYNCED (\S+)\.", it.read_text()) for it in consoles]

        try:
            launch = start(c, "launch", "east:f", "--disks-only")
            need((c.scratch / "hooks").exists, 30, "the start hook")
            if not CONTROL:
                host = c.nodes("east", "host")[0]
                c.kill(host)
                c.dev("start", host["name"])
            status, _ = finish(launch)
            need(lambda: any(syncs()), 90, "the guest")
            until(lambda: all(len(it) > 5 for it in syncs()), 30)
            count, synced = len(qemus(c)), [line for it in syncs() for line in it]
            c.run("export", "east:f", c.scratch / "out")
            read = ["/sbin/debugfs", "-R", "cat log", c.scratch / "out/a/root.raw"]
            subprocess.run(["/sbin/e2fsck", "-fy", read[-1]], capture_output=True)
            log = subprocess.run(read, capture_output=True, text=True).stdout
            lost = sum(line not in log for line in synced)
            saw = f"{count} QEMUs run; {lost} of {len(synced)} synced lines are lost"
            return count == 1 and not lost, f"`launch` exited with {status}; {saw}"
        finally:
            kill_qemus(c)


conclude(check)
