"""A failover does not take a flock that runs at south, though north, which passed it on, is lost and has been given up.

West is down during both moves. East and north are then truly lost, and the operator does what the first failover's
error advises. West had heard that north is paired with south. In the control north is not lost."""

from chained_sites import mesh, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import ALL, jobs_end
from sites_by_hand import Sites, main
from two_homes import await_trade
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    s.site("south", {"south1": ALL})
    s.run("site", "pair", "north", "south")
    copied(s, "shop")
    jobs_end(s, "east")
    await_trade(s, "west", "north", about="south")
    s.stop("west1")
    pass_on(s, "east", "north", "south")
    s.stop("east1", *["north1"] * (not control))
    s.start("west1")
    need(lambda: s.status("west"), 60, "west")
    report = run_plan(s, *FAILOVER)
    if not control and "site unpair west north --force" in str(report["flocks"]):
        s.run("site", "unpair", "west", "north", "--force")
        report = run_plan(s, *FAILOVER)
    homes = [site for site in ("west", "south") if served(s, f"{site}:shop")]
    return homes == ["south"], f"the failover is {report['state']}, and the flock runs at {homes}"


main(trial)
