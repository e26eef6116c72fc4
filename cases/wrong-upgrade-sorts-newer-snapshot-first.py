# Expected to fail: see the known issues in the README.
"""A standby takes the snapshot that was made last for its newest, also if it was made while the home was upgraded node by node."""

import sys

from cluster import binary, old_release, uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

OLD = old_release("06ac382")


def trial(sites, control):
    def upgrade(*names):
        for name in names:
            sites.stop(name, how=15)
            sites.start(name, binary())
            sites.settle(sites.nodes[name]["site"])

    def snapshot(name, flock="east:shop"):
        disk = Disk(uris(sites.run("show", flock))["a", "root"])
        disk.write(0, name.encode().ljust(4096, b"."))
        disk.flush()
        disk.close()
        sites.run("snapshot", f"{flock}@{name}")

    sites.site("east", {"e1": "catalog,link,storage,host", "e2": "link"})
    sites.site("west", {"w1": "catalog,link,storage,host"})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("copy", "east:shop@one", "west")

    if (
        "--failover" in sys.argv
    ):  # One site is upgraded whole, and the other is promoted before its turn.
        upgrade("e1", "e2", *(["w1"] if control else []))
        snapshot("older")
        sites.run("promote", "west:shop", "--force")
        sites.run("launch", "west:shop", "--disks-only")
        snapshot("newer", "west:shop")
        upgrade("w1")
        sites.run("copy", "west:shop@newer", "east")
        print("east lists", [s["name"] for s in sites.run("show", "east:shop")["snapshots"]])
        took = sites.run("promote", "east:shop", "--force")["snapshot"]
        return took == "newer", f"promote at east took @{took}"

    upgrade("e1", *(["e2"] if control else []))  # The control upgrades both link nodes together.
    snapshot("older")
    sites.run("copy", "east:shop@older", "west", "--detach")
    snapshot("newer")
    # A client whose first URL is the other link node. Any command that rewrites the flock will do.
    both = sites.config.read_text()
    first = f'"https://{sites.net}.1:{sites.port + 1}", '
    if first not in both:
        raise SetUpFailed("unexpected configuration")
    sites.config.write_text(both.replace(first, ""))
    sites.run("stop", "east:shop")
    sites.config.write_text(both)
    upgrade("e2", "w1")

    def listed(site):
        return [s["name"] for s in sites.run("show", f"{site}:shop")["snapshots"]]

    if not until(lambda: "older" in listed("west"), 60):
        raise SetUpFailed("the first copy did not arrive")
    print("copy of the present state ->", sites.run("copy", "east:shop", "west")["snapshot"])
    print("east lists", listed("east"), "and west", listed("west"))
    print(
        "prune --keep-last 1 at west would:",
        sites.run("prune", "west:shop", "--keep-last", 1, "--dry-run"),
    )
    took = sites.run("promote", "west:shop", "--force")["snapshot"]
    held = sites.export("west:shop")["a"][:5]
    return held == b"newer", f"promote at west took @{took}, which holds {held}"


main(trial, OLD)
