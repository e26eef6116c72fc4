"""`stop --force` overrides the job that has the flock, also with --timeout."""

from client_tools import attempt, finish, start
from cluster import cluster
from deaf_guest import launch_quick_and_deaf
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        quick = launch_quick_and_deaf(c)
        patient = start(c, "stop", "east:f", "--timeout", "1h")
        need(lambda: "FLOCK-OFF" in quick(), 120, "the first `stop` to begin")
        flags = () if CONTROL else ("--timeout", "2s")
        status, said = attempt(c, "stop", "east:f", "--force", *flags, timeout=90)
        finish(patient, 0 if status else 90)
        state = c.run("show", "east:f")["state"]
        return not status and state == "stopped", f"it said {said}, and the flock is {state}"


conclude(check)
