"""The packaged stop hook presses no power button once its `stop` has failed, also if the agent was killed under it."""

import time

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need

# It is too busy to shut down, and says when it is asked to.
SCRIPT = """exec < /dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*')
sleep 2; mount -o remount,ro /mnt; echo LISTENING; while dd of=/dev/null bs=96 count=1 2> /dev/null; do echo PRESSED; done"""


def check():  # In the control the agent is not killed.
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            hooks = virt.swap_hooks("f/a")
            set_hooks(c, c.nodes("east", "host")[0], **hooks)
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "LISTENING" in virt.console("a"), 90, "the guest")
            stop = start(c, "stop", "east:f", "--timeout", "8s")
            need(lambda: "PRESSED" in virt.console("a"), 30, "the stop hook")
            if not CONTROL:
                host = c.nodes("east", "host")[0]
                c.kill(host)
                c.dev("start", host["name"])
            status, said = finish(stop)
            need(lambda: status == 1, 0, "the failure of `stop`")
            time.sleep(3)
            before = virt.console("a").count("PRESSED")
            time.sleep(20)
            more = virt.console("a").count("PRESSED") - before
            return not more, f"{more} more presses in the 20 s after this: {said['error']}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
