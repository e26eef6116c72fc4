"""A restored catalog's only voter, once joined again, still starts after the lost catalog node has been removed.

With --no-restore, the other catalog node never started. In the control the voter is not joined again."""

import sys

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    if "--no-restore" in sys.argv:
        s.site("east", {"c2": "catalog,link", "s1": "storage"})
        s.join("east", "c1", "catalog", start=False)
    else:
        s.site("east", {"c1": "catalog,link", "s1": "storage", "c2": "catalog,link"})
        need(lambda: "c2" in s.voters("s1"), 30, "the second voter")
        s.run("site", "backup", "east", "backup.json")
        s.stop("c1", "c2")
        s.restore("c2", "backup.json")
        s.start("c2")
    token = need(lambda: s.token("east"), 30, "the catalog")
    if not control:
        s.rejoin("c2", token)
    s.run("node", "remove", "east", "c1", "--force")
    s.settle("east")
    s.stop("c2")
    s.start("c2")
    if until(lambda: s.status("east")["healthy"], 15, 1):
        return True, "the site is back"
    return False, f"c2 has {s.voters('c2')} as voters: {s.attempt('status', 'east')[1]}"


main(trial)
