"""A rack with most of a site's weight takes at most two copies of a chunk, so snapshots can be read while it is down."""

import os
import time

from sites_by_hand import main

ALL = "catalog,link,storage,host"


def trial(sites, control):
    racks = {
        f"s{number}": "big" if number < (5 if control else 7) else "small" for number in range(9)
    }
    sites.found("east", "e1", "catalog,link")
    for name, rack in racks.items():
        sites.join("east", name, "storage", more=["--rack", rack])
    sites.settle("east")
    image = {"a": os.urandom(8 << 20)}
    sites.load("east", "shop", image)
    status = sites.settle("east")
    big = [name for name, rack in racks.items() if rack == "big"]
    print(f"{len(big)} of 9 equal nodes are in one rack; status is {status['state']}")
    sites.stop(*big)
    time.sleep(2)
    try:
        return sites.export(
            "east:shop@one", timeout=40
        ) == image, "with that rack down, the snapshot reads back"
    except Exception as error:
        return (
            False,
            f"with that rack down, the export fails: {type(error).__name__}; verify: {sites.attempt('verify', 'east:shop@one', timeout=40)[1]!s:.200}",
        )


main(trial)
