"""A restored standby does not fail over a flock that it has passed on, though its stale copy came from the lost site itself.

The flock moves from east through west to north, and west unpairs north. East and west are both restored from earlier backups.
East copies its old snapshot to west, and is lost. In the control north stays paired."""

from chained_sites import chain, pass_on, spread
from forgotten_passage import stays_at_north
from partitioned_sites import jobs_end
from passed_on_holes import restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    spread(s, "east")
    for site in "east", "west":
        s.run("site", "backup", site, f"{site}.json")
    pass_on(s, "east", "west", "north")
    jobs_end(s, "west")
    if not control:
        s.run("site", "unpair", "west", "north")
    s.stop("east1")
    restore(s, "west", "west.json")
    restore(s, "east", "east.json")
    need(lambda: s.run("show", "east:shop"), 60, "east's record")
    if not until(lambda: s.run("copy", "east:shop@one", "west"), 20, 1):
        return True, f"the copy is refused: {s.attempt('copy', 'east:shop@one', 'west')[1]}"
    s.stop("east1")
    return stays_at_north(s, "west")


main(trial)
