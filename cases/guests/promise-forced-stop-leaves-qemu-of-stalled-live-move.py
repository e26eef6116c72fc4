"""`stop --force` kills a flock's guests, also while a live move of it waits for a cut link."""

import real_guests
from cluster import cluster
from verdict import CONTROL, conclude, until, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        real_guests.load(c, "east", "shop", real_guests.vm(c.scratch, "a"))
        c.run("launch", "east:shop")
        console = real_guests.console(c, "east:shop", "a")
        wait_for("the boot", lambda: "FLOCK-READY" in console(), 180)
        c.dev("link", "cut")
        live = [] if CONTROL else ["--live"]
        job = c.run("move", "east:shop", "west", "--detach", *live)["job"]
        wait_for("a stall", lambda: c.run("job", "show", job)["state"] == "stalled")
        before = set(real_guests.qemus(c))
        c.run("stop", "east:shop", "--force")
        if until(lambda: not before & set(real_guests.qemus(c)), 30):
            return True, "the guest was killed"
        state = c.run("show", "east:shop")["state"]
        c.run("launch", "east:shop")
        return False, (
            f"30 s after `stop --force` the flock is {state} but its QEMU lives; after `launch` its one "
            f"VM has {len(real_guests.qemus(c))} QEMUs"
        )


conclude(scenario)
