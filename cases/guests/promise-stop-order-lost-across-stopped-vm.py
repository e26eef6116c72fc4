"""With web after app after db, `stop` shuts db down only once web is off, also while app is stopped."""

from client_tools import finish, start
from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        # web never obeys the power button, so db should never be asked.
        load(
            c,
            "east",
            "f",
            vm(c.scratch, "db"),
            vm(c.scratch, "app", more='after = ["db"]'),
            vm(c.scratch, "web", "flock=deaf", more='after = ["app"]'),
        )
        c.run("launch", "east:f")
        logs = {name: console(c, "east:f", name) for name in ("db", "app", "web")}
        need(lambda: all("FLOCK-READY" in log() for log in logs.values()), 120, "the guests")
        if not CONTROL:
            c.run("stop", "east:f", "--vm", "app")
        stop = start(c, "stop", "east:f", "--timeout", "15s")
        is_off = until(lambda: "FLOCK-OFF" in logs["db"](), 14)
        finish(stop)
        return (
            not is_off,
            f"db {'was shut down' if is_off else 'ran on'} while web was still running",
        )


conclude(check)
