"""A failover does not take a flock that runs at a silent north, though north met the standby between two restores.

East is not paired with south while west is cut off.
Only north's newer backup knows that east is paired with south. North is restored from the older, paired with west, and
restored from the newer. The flock is then moved to north by way of south. Either that or the failover must leave it
alone. In the control both restores are from the older backup."""

from chained_sites import chain
from failed_over import copied
from partitioned_sites import PartitionedSites, jobs_end, main
from passed_on_holes import restore
from two_homes import await_trade, fails_over_safely, try_move


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    chain(s, "south", "north")
    copied(s, "shop")
    jobs_end(s, "east")
    await_trade(s, "west", "east")
    await_trade(s, "north", "south")
    s.run("site", "backup", "north", "older.json")
    s.cut(["west1"], ["east1"], "east")
    is_paired, said = s.attempt("site", "pair", "east", "south")
    if is_paired or "site west does not answer" not in str(said):
        return False, f"while west could not hear of it, the pairing said: {said}"
    s.heal("east")
    s.run("site", "pair", "east", "south")
    s.cut(["west1"], ["east1"], "east")
    await_trade(s, "north", "south", about="east")
    s.run("site", "backup", "north", "newer.json")

    s.cut(["north1"], ["south1"], "south")
    restore(s, "north", "older.json")
    s.run("site", "pair", "west", "north")
    await_trade(s, "west", "north", about="south")
    s.cut(["west1"], ["north1"])
    restore(s, "north", "older.json" if control else "newer.json")
    s.heal("south")
    try_move(s, "east:shop", "south")
    try_move(s, "south:shop", "north")
    return fails_over_safely(s, "shop")


main(trial)
