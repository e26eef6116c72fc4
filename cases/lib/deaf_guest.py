"""A flock east:f that keeps a `stop` waiting: VM `quick` shuts down when asked, and VM `deaf` does not."""

from collections.abc import Callable

from cluster import Cluster
from real_guests import console, load, vm
from verdict import need


def launch_quick_and_deaf(c: Cluster) -> Callable[[], str]:
    """Returns the console of `quick` once both have booted."""
    load(c, "east", "f", vm(c.scratch, "quick"), vm(c.scratch, "deaf", "flock=deaf"))
    c.run("launch", "east:f")
    quick, deaf = console(c, "east:f", "quick"), console(c, "east:f", "deaf")
    need(lambda: "FLOCK-READY" in quick() and "FLOCK-READY" in deaf(), 120, "the guests")
    return quick
