"""Collection goes on without a storage node that is shown as down, also if that node still answers calls."""

import time

import own_firewall
from cluster import cluster, noise
from verdict import CONTROL, enter_namespace, report

# With --control: The node is cut off both ways.


def main():
    with cluster("--nodes", 6, "--hosts", 1, "--link-nodes", 1) as c:
        *others, victim = c.nodes("east", "storage")  # It neither votes nor is a link node.
        own_firewall.mark(c, victim)
        c.load("east", "kept", {"v": {"a": noise(c.scratch / "a.raw", 64)}}, "s")
        c.load("east", "f", {"v": {"a": noise(c.scratch / "a.raw", 16)}}, "s")
        own_firewall.await_health(c, "east")
        c.run("rm", "east:f", "--yes")
        own_firewall.drop(
            [own_firewall.port(n) for n in others], [own_firewall.port(victim)] * CONTROL
        )
        time.sleep(10)
        freed, errors = 0, []
        for _ in range(5):
            try:
                freed += c.run("gc", "east", timeout=60)["bytes_freed"]
            except RuntimeError as error:
                errors.append(error)
        own_firewall.heal()
        return int(
            freed < 16 << 20
        ), f"five cycles freed {freed} bytes, and {len(errors)} failed {errors[-1:]}"


enter_namespace()
report(main)
