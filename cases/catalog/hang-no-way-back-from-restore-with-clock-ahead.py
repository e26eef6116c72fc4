"""After a restore with a clock that was far ahead, another restore brings the site back, with its collection.

In the control the clock was right."""

import os
from unittest.mock import patch

from partitioned_sites import ALL, get, put
from sites_by_hand import main
from stepped_clock import Clock
from verdict import need, until

NODES = ("c1", "c2", "c3")


def trial(sites, control):
    def launch():
        return sites.run("launch", "east:shop", "--disks-only", timeout=30)

    sites.site("east", dict.fromkeys(NODES, ALL))
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.stop(*NODES)
    clock = Clock(sites.home)
    clock.set(0 if control else 300 * 86400)
    with patch.dict(os.environ, clock.env):
        sites.restore("c1", "backup.json")
    for name in NODES:
        sites.start(name)
    need(launch, 60, "the first launch", 1)
    put(sites, "east:shop", "first")
    sites.run("stop", "east:shop", "--force")
    sites.settle("east")
    sites.stop(*NODES)
    for name in NODES if os.environ.get("FORGET") else ():
        for file in "node/restored.json", "node/catalog-mark", "data/catalog/catalog.redb":
            (sites.home / name / file).unlink(missing_ok=True)
    sites.restore("c1", "backup.json")
    for name in NODES:
        sites.start(name)
    if not until(launch, 40, 1):
        said = sites.attempt("launch", "east:shop", "--disks-only", timeout=25)[1]
        return (
            False,
            f"c1 exits with {sites.exit_status('c1')}: {sites.log('c1')[-250:]!r}; launch: {said}",
        )
    put(sites, "east:shop", "second")
    sites.run("stop", "east:shop", "--force")
    sites.settle("east")
    is_collected, said = sites.attempt("gc", "east", timeout=40)
    launch()
    return is_collected and get(sites, "east:shop") == "second", f"the site serves; gc: {said}"


main(trial)
