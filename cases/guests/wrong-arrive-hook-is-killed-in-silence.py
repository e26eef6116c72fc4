# Takes 3 minutes
"""An arrive hook either runs to its end, or `show` gives its failure."""

from cluster import cluster
from hooks import set_hooks
from real_guests import console, kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need, until

# It waits for a router that is slow to answer.
ARRIVE = "#!/bin/sh\nfor _ in $(seq {}); do sleep 5; done; touch {}/routed\n"


def check():  # In the control the hook is quick.
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        hook = ARRIVE.format(1 if CONTROL else 25, c.scratch)
        set_hooks(c, c.nodes("west", "host")[0], arrive=hook)
        try:
            load(c, "east", "f", vm(c.scratch, "a"))
            c.run("launch", "east:f")
            need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 90, "the guest")
            c.run("move", "east:f", "west", "--live", "--max-pause", "10s")
            routed = (c.scratch / "routed").exists
            is_right = until(lambda: routed() or shown(c, "west:f", "a").get("error"), 140, 1)
            view = shown(c, "west:f", "a")
            saw = f"the hook finished: {routed()}; {view['state']}, error {view.get('error')}"
            return bool(is_right), saw
        finally:
            kill_qemus(c)


conclude(check)
