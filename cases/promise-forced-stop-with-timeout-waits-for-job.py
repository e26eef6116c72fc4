"""`stop --force` overrides the job that has the flock, also with --timeout."""

from client_tools import attempt, finish, start
from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "quick"), vm(c.scratch, "deaf", "flock=deaf"))
        c.run("launch", "east:f")
        quick, deaf = console(c, "east:f", "quick"), console(c, "east:f", "deaf")
        need(lambda: "FLOCK-READY" in quick() and "FLOCK-READY" in deaf(), 120, "the guests")
        patient = start(c, "stop", "east:f", "--timeout", "1h")
        need(lambda: "FLOCK-OFF" in quick(), 120, "the first `stop` to begin")
        flags = () if CONTROL else ("--timeout", "2s")
        status, said = attempt(c, "stop", "east:f", "--force", *flags, timeout=90)
        finish(patient, 0 if status else 90)
        state = c.run("show", "east:f")["state"]
        return not status and state == "stopped", f"it said {said}, and the flock is {state}"


conclude(check)
