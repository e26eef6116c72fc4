"""A failover does not take a flock that runs at a silent north, though north's backup has the standby as unpaired.

The two were paired again after the backup. West is cut off, north is restored and paired with east, and the flock is
moved there. Either the move or the failover must leave it alone. In the control the backup is newer than the pairing."""

from chained_sites import chain
from failed_over import copied
from partitioned_sites import PartitionedSites, jobs_end, main
from passed_on_holes import restore
from two_homes import await_trade, fails_over_safely, try_move


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    await_trade(s, "north", "west")
    s.run("site", "unpair", "north", "west")
    s.run("site", "backup", "north", "backup.json")
    s.run("site", "pair", "west", "north")
    copied(s, "shop")
    jobs_end(s, "east")
    if control:
        s.run("site", "backup", "north", "backup.json")

    s.cut(["west1"], ["east1", "north1"])
    restore(s, "north", "backup.json")
    s.run("site", "pair", "east", "north")
    try_move(s, "east:shop", "north")
    return fails_over_safely(s, "shop")


main(trial)
