"""A move whose link was cut well before its guests were off starts them again at the source, also if its link node pauses meanwhile.

--control pauses no link node."""

import os
import signal
import time

from cluster import cluster
from two_sites import attempt, jobs
from verdict import CONTROL, conclude, wait_for

SLOW_SHUTDOWN = """b=/bin/busybox
button=$($b grep -A5 'Power Button' /proc/bus/input/devices | $b grep -o 'event[0-9]*')
echo ARMED > /dev/console
$b dd if=/dev/input/$button of=/dev/null bs=24 count=1
echo GOING > /dev/console; $b sleep 12; $b sync; $b poweroff -f
"""


def scenario():
    import real_guests

    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms") as c:
        real_guests.load(
            c,
            "east",
            "shop",
            real_guests.vm(c.scratch, "db", "flock=deaf", "/bin/busybox sleep 2\n" + SLOW_SHUTDOWN),
        )
        c.run("launch", "east:shop")
        console = real_guests.console(c, "east:shop", "db")
        wait_for("the boot", lambda: "ARMED" in console())
        time.sleep(1)
        job = c.run("move", "east:shop", "west", "--detach")["job"]

        def at_east():
            return next(j for j in jobs(c, "east") if j["job"] == job)

        wait_for("the shutdown", lambda: "GOING" in console())
        runner = next(
            node for node in c.nodes("east", "link") if node["name"] == at_east()["runner"]
        )
        c.dev("link", "cut")
        time.sleep(10)
        if not CONTROL:
            os.kill(runner["pid"], signal.SIGSTOP)
        time.sleep(10)
        os.kill(runner["pid"], signal.SIGCONT)
        time.sleep(25)
        states = {site: c.run("show", f"{site}:shop")["state"] for site in ("east", "west")}
        guests, step = len(real_guests.qemus(c)), at_east()["step"]
        _, refusal = attempt(c, "launch", "east:shop")
        attempt(c, "stop", "east:shop", "--force")
        saw = f"the link was cut 12 s before the guest was off; 30 s later the flock is {states} with {guests} guests, the job is at {step!r}, and launch: {refusal or 'fine'}"
        return states["east"] == "running" and guests == 1, saw


conclude(scenario)
