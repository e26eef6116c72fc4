"""A failover does not take a flock that runs at south, though north has been restored and forgotten passing it on.

West, which has never met south, is cut off while the flock moves from east through north to south. In the control north
is not restored."""

from chained_sites import mesh, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import ALL, PartitionedSites, jobs_end, main
from passed_on_holes import restore
from two_homes import await_trade


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    s.site("south", {"south1": ALL})
    s.run("site", "pair", "north", "south")
    copied(s, "shop")
    jobs_end(s, "east")
    await_trade(s, "west", "north", about="south")
    await_trade(s, "north", "south")
    s.run("site", "backup", "north", "backup.json")
    s.cut(["west1"], ["east1", "north1"])
    pass_on(s, "east", "north", "south")
    s.stop("east1")
    s.cut(["south1"], ["north1"], "south")
    if not control:
        restore(s, "north", "backup.json")
    s.heal()
    state = run_plan(s, *FAILOVER)["state"]
    homes = [site for site in ("west", "south") if served(s, f"{site}:shop")]
    return homes == ["south"], f"the failover is {state}, and the flock runs at {homes}"


main(trial)
