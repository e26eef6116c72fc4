"""After a move to its standby, a flock's scheduled copies go to the site that it has just left.

The schedule is set at east, which is shut down once the flock has moved to west. The control sets it at west.
"""

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    for site in ("east", "west", "north"):
        s.site(site, {f"{site}1": ALL})
    for pair in (("east", "west"), ("west", "north"), ("east", "north")):
        s.run("site", "pair", *pair)
    s.load("east", "shop", {"db": b"a" * (1 << 20)})
    if not control:
        s.run("protect", "east:shop", "north", "--every", "2s")
    s.run("job", "wait", s.run("move", "east:shop", "west", "--disks-only")["job"])
    if control:
        s.run("protect", "west:shop", "north", "--every", "2s")
    s.run("rm", "east:shop", "--yes")
    s.stop("east1")

    def protection(site):
        return s.run("show", f"{site}:shop")["protection"]

    def is_copied(home, standby):
        now = protection(home)
        return now["site"] == standby and (now["snapshot"] or "").startswith("auto")

    need(lambda: is_copied("west", "north"), 40, "a copy from west to north")
    s.run("move", "west:shop", "north")
    is_right = bool(until(lambda: is_copied("north", "west"), 30))
    return is_right, f"after the move from west to its standby: {protection('north')}"


main(trial)
