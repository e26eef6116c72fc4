"""After `site restore`, the other voters take the restored catalog, also if its node is out of reach for over a minute when they start."""

import os
import signal
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.site(
        "east",
        {
            "e1": ALL,
            "e2": "catalog,link,storage",
            "e3": "catalog,storage",
            "e4": "catalog",
            "e5": "catalog",
        },
    )
    if not until(lambda: len(sites.voters("e1")) == 5, 20):
        raise SetUpFailed("there are not five voters")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.run("rm", "east:shop", "--yes")
    sites.stop(*sites.nodes)
    sites.restore("e5", "backup.json")
    sites.start("e5")
    time.sleep(2)
    sites.signal("e5", signal.SIGSTOP)
    for name in ("e1", "e2", "e3", "e4"):
        sites.start(name)
    time.sleep(10 if control else 75)
    sites.signal("e5", signal.SIGCONT)
    if until(lambda: sites.run("ls", "east")["flocks"], 30):
        return True, "the site runs on the restored catalog"
    return False, (
        f"the site has two catalogs, with the voters {sites.voters('e1')} and {sites.voters('e5')}, "
        f"and runs on the old one: {sites.status('east')['problems']}"
    )


main(trial)
