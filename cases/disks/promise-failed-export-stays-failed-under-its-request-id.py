"""An `export --request-id` whose snapshot failed, and saved nothing, works when it is tried again after the fault."""

import os

from sites_by_hand import main
from verdict import SetUpFailed, need


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    image = os.urandom(1 << 20)
    sites.load("east", "shop", {"vm": image})
    sites.run("launch", "east:shop", "--disks-only")
    export = ("export", "east:shop", sites.home / "out", "--request-id")
    sites.stop("h1")
    if sites.attempt(*export, "night-42")[0]:
        raise SetUpFailed("the export worked with the host down")
    sites.start("h1")
    need(lambda: sites.run("snapshot", "east:shop"), 60, "snapshots to work again")
    worked, reply = sites.attempt(*export, "night-43" if control else "night-42")
    return worked, f"with the host back, the repeat gave: {reply}"


main(trial)
