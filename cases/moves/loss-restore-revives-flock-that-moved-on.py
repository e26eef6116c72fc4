"""A restored site does not revive a flock that has moved away, also if that has since moved on to a third site.

The flock goes from east to west to north, and west deletes the snapshots that it has left. East is paired only with
west. Nobody uses `promote`. In the control west keeps its snapshots.
"""

import time

from partitioned_sites import ALL, get, jobs_end, main, put
from verdict import need, until


def trial(s, control):
    for site in ("east", "west", "north"):
        s.site(site, {f"{site}1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "pair", "west", "north")
    s.load("east", "shop", {"db": b"old".ljust(1 << 20, b".")})
    backup = s.home / "backup.json"
    s.run("site", "backup", "east", backup)
    for source, target in (("east", "west"), ("west", "north")):
        s.run("move", f"{source}:shop", target, "--disks-only")
        jobs_end(s, source)
    put(s, "north:shop", "production")
    if not control:
        s.run("rm", "west:shop", "--yes")
    time.sleep(3)

    s.stop("east1")
    s.restore("east1", backup)
    s.start("east1")
    need(lambda: s.status("east"), 60, "east")
    if not until(lambda: s.run("launch", "east:shop", "--disks-only"), 25, 1):
        return True, f"east refuses: {s.attempt('launch', 'east:shop', '--disks-only')[1]}"
    put(s, "east:shop", "revived")
    put(s, "north:shop", "production 2")
    both = {site: get(s, f"{site}:shop") for site in ("east", "north")}
    # West has kept east's new term, and passes it on with its next answer to north.
    print(s.attempt("copy", "north:shop", "west"))
    time.sleep(5)
    north = s.run("show", "north:shop")
    return False, (
        f"two sites confirm writes, {both}; after a plain copy to west, "
        f"north's flock is a {north['state']} whose home is {north['home']}"
    )


main(trial)
