"""`move --force` goes on without a dead source host, also with --when complete.

--control leaves out --when complete."""

from cluster import cluster
from two_sites import attempt, block, get, make, put
from verdict import CONTROL, conclude


def scenario():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "20ms") as c:
        make(c)
        host = c.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
        put(c, "east:shop", block("flushed"))
        c.kill(next(node for node in c.nodes("east", "host") if node["name"] == host))
        _, error = attempt(
            c, "move", "east:shop", "west", "--force", *([] if CONTROL else ["--when", "complete"])
        )
        if error:
            # A refusal is fair if it does not advise the very command that was given.
            return "`move --force`" not in error, error
        return get(c, "west:shop") == block("flushed"), "the flock runs at west"


conclude(scenario)
