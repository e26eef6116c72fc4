# Expected to fail: see the known issues in the README.
# Takes 12 minutes.
"""A storage node that `status` has shown as down for 10 minutes has its data copied elsewhere, also if it still sends heartbeats.

Needs root and nftables. It takes 12 minutes, since no setting shortens the wait."""

import os

from partitioned_sites import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(s, control):
    s.site(
        "east",
        {
            "e1": "catalog,link,storage",
            "e2": "catalog,storage",
            "e3": "catalog,storage",
            "e4": "storage",
            "e5": "storage",
        },
    )
    others = [name for name in s.nodes if name != "e5"]
    if control:
        s.cut(["e5"], others)
    else:  # A firewall drops what is sent to e5, which can still dial out.
        s.drop([f"meta skgid {s.group(name)} ip daddr {s.ip('e5')}" for name in others])
    s.load("east", "f", {"v": os.urandom(4 << 20)})

    def e5():
        return next(node for node in s.status("east")["nodes"] if node["name"] == "e5")

    if not until(lambda: not e5()["up"], 30):
        raise SetUpFailed("e5 does not show as down")
    replaced = until(lambda: e5()["partitions"] == 0, 690, 5)
    return (
        bool(replaced),
        f"after over 10 minutes e5 owns {e5()['partitions']} partitions; `status` says {s.status('east')['problems']}",
    )


main(trial)
