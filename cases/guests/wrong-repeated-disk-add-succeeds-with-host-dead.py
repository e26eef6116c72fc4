"""`disk add` does not succeed while the VM's host is dead, also when it is repeated as its error advises.

The control repeats a `disk resize` instead.
"""

from cluster import cluster
from two_sites import attempt, make
from verdict import CONTROL, conclude, need

ADD = ("disk", "add", "east:shop", "a", "new", "--size", "8MiB")
RESIZE = ("disk", "resize", "east:shop", "a", "d", "8MiB")


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        c.kill(c.nodes("east", "host")[0])
        command = (*(RESIZE if CONTROL else ADD), "--request-id", "one")
        _, first = attempt(c, *command)
        need(lambda: first, 0, "the first try to fail")
        _, second = attempt(c, *command)
        return bool(second), f"with the host dead, the repeat {'failed' if second else 'SUCCEEDED'}"


conclude(check)
