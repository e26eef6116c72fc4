"""`stop --force --timeout` pulls the plug on no guest that obeys, also if it overrides a `stop` that is waiting for a deaf one."""

from client_tools import finish, start
from cluster import cluster
from deaf_guest import launch_quick_and_deaf
from real_guests import shown
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        quick = launch_quick_and_deaf(c)
        if not CONTROL:
            first = start(c, "stop", "east:f", "--timeout", "40s")
            need(lambda: shown(c, "east:f", "quick")["state"] == "off", 40, "one to shut down")
        c.run("stop", "east:f", "--force", "--timeout", "70s")
        if not CONTROL:
            finish(first)
        said = [line for line in quick().splitlines() if line.startswith("FLOCK-")]
        return "FLOCK-OFF" in "".join(said[-1:]), f"the guest that obeys last said {said}"


conclude(check)
