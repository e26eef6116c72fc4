"""A restored site collects again, although its partner has holes that only a lost third site could fill.

The flock is salvaged at west, since east is lost for good. It moves on to north and is salvaged again while west is
down. West returns, and north fetches all that west has. Then west is restored to before that move.
In the control the second move needs no salvage."""

import os

from lost_first_source import move_to_north, salvage_at_west
from salvaged import MIB
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    lost = salvage_at_west(s)
    s.run("site", "backup", "west", "backup.json")
    move_to_north(s, lost, salvages_again=not control)

    s.stop("west1")
    s.restore("west1", s.home / "backup.json")
    s.start("west1")
    need(lambda: s.status("west"), 60, "west to start")
    s.load("west", "junk", {"a": os.urandom(8 * MIB)})
    s.run("rm", "west:junk", "--yes")

    def frees() -> bool:
        return s.run("gc", "west", timeout=20)["bytes_freed"] > 4 * MIB

    has_freed = bool(until(frees, 40, 1))
    jobs = [
        (it["kind"], it["error"]) for it in s.run("job", "ls", "west")["jobs"] if not it["ended"]
    ]
    return has_freed, f"an unrelated flock's space was freed: {has_freed}; open jobs: {jobs}"


main(trial)
