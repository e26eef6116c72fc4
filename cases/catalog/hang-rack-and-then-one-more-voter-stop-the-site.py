"""Flushes and snapshots go on if a third voter dies 20 s after a rack that has two, whether that rack is in maintenance or has failed.

In the control no third voter dies."""

import time

from nbd import NbdError
from partitioned_sites import get, put
from sites_by_hand import main
from verdict import need

NODES = [f"{rack}{number}" for number in (1, 2, 3) for rack in "abc"]


def trial(s, control):
    def rack_of_two():
        racks = [name[0] for name in s.voters("h")]
        is_spread = sorted(map(racks.count, "abc")) == [1, 2, 2]
        return is_spread and max("abc", key=racks.count)

    s.found("east", "a1", "catalog,link,storage", more=["--rack", "a"])
    s.join("east", "h", "link,host")
    for name in NODES[1:]:
        s.join("east", name, "storage", more=["--rack", name[0]])
    s.list_urls("east")
    s.load("east", "shop", {"a": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    for why in ("maintenance", "failure"):
        s.settle("east")
        rack = need(rack_of_two, 60, "the seats to be spread")
        down = [name for name in NODES if name[0] == rack]
        planned = list(down) if why == "maintenance" else []
        for name in planned:
            s.run("node", "maintenance", "east", name, "on")
        s.stop(*down)
        time.sleep(20)
        if not control:
            down.append(next(name for name in s.voters("h") if name not in down))
            s.stop(down[-1])
        try:
            put(s, "east:shop", why)
            s.run("snapshot", f"east:shop@{why}")
        except (OSError, NbdError, RuntimeError) as error:
            return False, f"with {down} down, the rack for {why}: {error}"
        for name in down:
            s.start(name)
        for name in planned:
            s.run("node", "maintenance", "east", name, "off")
    return (text := get(s, "east:shop")) == "failure", f"work went on; the disk reads {text!r}"


main(trial)
