"""A restored site's jobs end with one storage node down, though its partner has holes that are none of its business.

West has holes from east, which is down. North is paired only with west, and has never sent or had that flock. It is
restored, with one of its three storage nodes down, and deletes a flock. In the control west has deleted its holes."""

import os

from chained_sites import chain
from partitioned_sites import ALL
from passed_on_holes import collect, salvage_at_west
from sites_by_hand import Sites, main
from verdict import need, until

SIZE = 8 << 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    s.site("north", {"north1": ALL, "north2": "storage", "north3": "storage"}, apart=True)
    s.run("site", "pair", "west", "north")
    salvage_at_west(s)
    if control:
        s.run("stop", "west:shop")
        s.run("rm", "west:shop", "--yes")
    s.load("north", "own", {"a": os.urandom(SIZE)})
    s.settle("north")
    s.run("site", "backup", "north", "backup.json")
    voters = [name for name in s.nodes if "voter" in name]
    s.stop("north1", "north3", *voters)
    s.restore("north1", s.home / "backup.json")
    for name in "north1", *voters:
        s.start(name)
    need(lambda: s.run("rm", "north:own", "--yes"), 60, "the deletion")

    def open_jobs() -> list:
        return [it["error"] for it in s.run("job", "ls", "north")["jobs"] if not it["ended"]]

    collect(s, "north")
    until(lambda: not open_jobs(), 45, 1)
    jobs = open_jobs()
    return not jobs, f"open jobs: {jobs}; gc is blocked by {s.run('gc', 'north')['blocked_by']}"


main(trial)
