"""After the stop hook has asked a guest to shut down, `move` waits for it, also if it is slow and its host was upgraded from the last release under it."""

import os
import time

from cluster import binary
from hooked_guest import hooked_guest, judge_move
from last_release import last_release
from verdict import CONTROL, conclude, need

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
        os.environ["FLOCKSHIFT_BIN"] = str(last_release())
    with hooked_guest(SCRIPT) as c:
        # Its file system commits within 5 s, and it then uses no disk.
        time.sleep(8)
        # The control only restarts the nodes.
        c.program = new
        for node in sorted(c.dev("status")["nodes"], key=lambda it: "host" in it["roles"]):
            c.kill(node)
            c.dev("start", node["name"])
        need(lambda: c.run("show", "east:f")["vms"][0]["state"] == "serving", 60, "the agent")
        return judge_move(c)


conclude(check)
