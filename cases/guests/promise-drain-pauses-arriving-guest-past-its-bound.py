"""With the link cut, a `node drain` pauses a guest of an arriving flock for about 6 s at most. It then runs, on either host."""

import re
import time

from client_tools import finish, start
from cluster import cluster, noise
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need

# From its second boot the guest writes sectors in data that has not arrived. The control writes whole blocks.
SCRIPT = f"""
until [ "$(cat /mnt/boots)" = 2 ]; do sleep 1; done
while sleep 0.2; do
  n=$((n + 1))
  dd if=/dev/urandom of=/dev/vdb bs={4096 if CONTROL else 4096 + 512} count=1 seek=$((n * 37 % 512 << 16)) \\
    oflag=direct,seek_bytes conv=fsync 2> /dev/null && echo "TICK $n ."
done
"""


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "20ms", "--cache", "64MiB") as c:
        data = f'{{ name = "data", image = "{noise(c.scratch / "data.raw", 32)}" }}'
        load(c, "west", "base", vm(c.scratch, "db", script=SCRIPT))
        load(c, "east", "shop", vm(c.scratch, "db", script=SCRIPT, disks=data))
        c.run("launch", "east:shop")
        need(lambda: "FLOCK-READY" in console(c, "east:shop", "db")(), 120, "the boot")
        c.run("link", "cap", "east", "west", "500kbit")
        c.run("move", "east:shop", "west")

        def tick():
            return re.findall(r"TICK (\d+) \.", console(c, "west:shop", "db")())[-1:]

        def runs():
            if not shown(c, "west:shop", "db")["console"]:
                return False
            before = tick()
            time.sleep(1)
            return tick() != before

        need(tick, 120, "the guest's writes")
        c.dev("link", "cut")
        time.sleep(3)
        need(runs, 10, "the guest to run with the link cut")
        drain = start(c, "node", "drain", "west", shown(c, "west:shop", "db")["host"], "--wait")
        longest, last, seen, began = 0.0, time.monotonic(), 0, time.monotonic()
        while time.monotonic() - began < 70 and (
            drain.poll() is None or time.monotonic() - last > 0.5
        ):
            size = sum(log.stat().st_size for log in c.home.glob("west-host-*/**/consoles/*.log"))
            longest = max(longest, time.monotonic() - last)
            if size != seen:
                seen, last = size, time.monotonic()
            time.sleep(0.1)
        c.dev("link", "heal")
        print("drain:", finish(drain, 60))
        return longest < 9, f"the guest was paused for {longest:.0f} s"


conclude(check)
