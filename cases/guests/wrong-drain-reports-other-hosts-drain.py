"""`node drain --wait` goes by its own host's jobs, and neither waits for another host's drain nor reports its failure."""

from client_tools import attempt, finish, start
from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 3, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "deaf", "flock=deaf"))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "deaf")(), 120, "the guest")
        busy = shown(c, "east:f", "deaf")["host"]
        empty = next(n["name"] for n in c.nodes("east", "host") if n["name"] != busy)
        # The busy host's drain queues behind this.
        stop = start(c, "stop", "east:f", "--timeout", "1h")
        need(lambda: c.run("job", "ls", "east")["jobs"], 60, "the `stop`")
        if not CONTROL:
            c.run("node", "drain", "east", busy)
        status, said = attempt(c, "node", "drain", "east", empty, "--wait", timeout=90)
        finish(stop, 0)
        return not status, f"the drain of an empty host said {said}"


conclude(check)
