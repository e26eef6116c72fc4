"""A guest that shut down for a `stop` which failed is booted again, also if its host was away when the command gave up."""

from client_tools import finish, start
from cluster import cluster
from deaf_guest import launch_quick_and_deaf
from real_guests import shown
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        quick = launch_quick_and_deaf(c)
        stop = start(c, "stop", "east:f", "--timeout", "40s")
        need(lambda: shown(c, "east:f", "quick")["state"] == "off", 40, "one to shut down")
        (host,) = c.nodes("east", "host")
        if not CONTROL:
            c.kill(host)
        need(lambda: finish(stop)[0] == 1, 0, "`stop` to fail")
        if not CONTROL:
            c.dev("start", host["name"])
        if not until(lambda: "FLOCK-READY boot 2" in quick(), 90):
            return False, f"the guest is {shown(c, 'east:f', 'quick')['state']}"
        # What it was owed must not bring it back from a stop that works.
        c.run("stop", "east:f", "--vm", "quick")
        return "FLOCK-OFF" in quick(), "it was booted again, and obeyed the next `stop`"


conclude(check)
