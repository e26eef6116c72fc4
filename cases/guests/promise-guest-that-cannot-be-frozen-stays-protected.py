"""A schedule goes on without the freeze of a guest whose agent is silent, and says so at both sites.

`snapshot` still refuses. In the control the VM has no `freeze`, and nothing is marked."""

from cluster import cluster
from real_guests import load, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "db", more="" if CONTROL else "freeze = true"))
        c.run("launch", "east:f")
        c.run("protect", "east:f", "west", "--every", "300d")

        def protection():
            return c.run("show", "east:f")["protection"]

        need(lambda: protection()["snapshot"] or protection()["error"], 90, "the first turn")
        if not (name := protection()["snapshot"]):
            return False, f"it has no copy: {protection()['error']}"
        listed = [c.run("show", f"{site}:f")["snapshots"] for site in ("east", "west")]
        marks = [it.get("unfrozen", False) for all in listed for it in all if it["name"] == name]
        named = c.run("status", "east")["unfrozen_flocks"]
        _, refusal = attempt(c, "snapshot", "east:f")
        found = marks, named, "qemu-guest-agent" in (refusal or "")
        expected = ([False] * 2, [], False) if CONTROL else ([True] * 2, ["default/f"], True)
        return found == expected, f"marked, named and refused: {found}"


conclude(check)
