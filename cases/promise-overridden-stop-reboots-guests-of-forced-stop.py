"""`stop --force --timeout` pulls the plug on no guest that obeys, also if it overrides a `stop` that is waiting for a deaf one."""

from client_tools import finish, start
from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "quick"), vm(c.scratch, "deaf", "flock=deaf"))
        c.run("launch", "east:f")
        quick, deaf = console(c, "east:f", "quick"), console(c, "east:f", "deaf")
        need(lambda: "FLOCK-READY" in quick() and "FLOCK-READY" in deaf(), 120, "the guests")
        if not CONTROL:
            first = start(c, "stop", "east:f", "--timeout", "40s")
            need(lambda: shown(c, "east:f", "quick")["state"] == "off", 40, "one to shut down")
        c.run("stop", "east:f", "--force", "--timeout", "70s")
        if not CONTROL:
            finish(first)
        said = [line for line in quick().splitlines() if line.startswith("FLOCK-")]
        return "FLOCK-OFF" in "".join(said[-1:]), f"the guest that obeys last said {said}"


conclude(check)
