"""A source does not take back a flock that its restored destination had moved on to a site paired after the backup.

In the control the backup is taken after that pairing."""

from held_hand_over import (
    begin_move,
    found_source,
    hand_over_and_kill_east,
    launch_shop,
    runs,
    stays_at_north,
    write_at_both,
)
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import until


def trial(s, control):
    found_source(s)
    s.site("west", {"w1": ALL})
    s.site("north", {"n1": ALL})
    s.run("site", "pair", "east", "west")
    if not control:
        s.run("site", "backup", "west", "backup.json")
    s.run("site", "pair", "west", "north")
    s.run("site", "pair", "east", "north")
    if control:
        s.run("site", "backup", "west", "backup.json")
    launch_shop(s)
    begin_move(s, "--when", "complete")
    hand_over_and_kill_east(s)
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    s.restart_restored("w1", s.home / "backup.json")
    s.start("e1")
    if until(lambda: runs(s, "east"), 25):
        return write_at_both(s, "east", "north")
    if not control:
        s.run("site", "pair", "west", "north")
    jobs_end(s, "east", 90)
    return stays_at_north(s, "east")


main(trial)
