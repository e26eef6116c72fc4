"""With room for two more snapshots than it keeps, a schedule goes on between a restore of the catalog and the first `gc`.

In the control `gc` is run at once."""

import os
import time

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def names(site="east"):
        return {it["name"] for it in s.run("show", f"{site}:shop")["snapshots"]}

    def goes_on():
        before = names() | names("west")
        return until(lambda: all(len(names(it) - before) > 1 for it in ("east", "west")), 20)

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("rm", "east:shop@one", "--yes")
    for site in "east", "west":
        s.run("project", "set", site, "default", "--snapshots", 5)
    s.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", 3)
    need(lambda: len(names()) >= 3, 60, "three snapshots")
    s.run("site", "backup", "east", "backup.json")
    s.stop("e1"), s.restore("e1", "backup.json"), s.start("e1")
    jobs_end(s, "east")
    if control:
        s.run("gc", "east")
    time.sleep(15)
    if goes_on():
        return True, "the schedule goes on"
    error = s.run("show", "east:shop")["protection"]["error"]
    s.run("gc", "east")
    return False, f"it has stopped: {error}; after gc it goes on: {bool(goes_on())}"


main(trial)
