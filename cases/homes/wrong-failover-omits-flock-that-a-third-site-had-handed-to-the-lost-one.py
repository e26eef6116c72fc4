"""A failover fails for a protected flock whose latest state is at a third site, which had handed it to the lost one.

East hands `shop` over to west, which is lost before it answers. West is then failed over to the flock's standby, north.
In the control west is lost just after the move."""

from failed_over import run_plan
from held_hand_over import begin_move, found, hand_over_to_paused_west
from partitioned_sites import main
from verdict import need


def trial(sites, control):
    found(sites)
    sites.run("protect", "east:shop", "north", "--every", "1h")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    job = begin_move(sites)
    if control:
        (sites.home / "off").touch()
        sites.run("job", "wait", job)
        need(lambda: sites.run("show", "north:shop")["home"] == "west", 60, "north to hear")
    else:
        hand_over_to_paused_west(sites)
    sites.stop("w1")
    report = run_plan(sites, "site", "failover", "west", "north", "--force", "--even-if-up")
    rows = [(it["state"], it.get("note") or it.get("error")) for it in report["flocks"]]
    homes = {site: sites.run("show", f"{site}:shop")["home"] for site in ("east", "north")}
    return bool(rows), f"it is {report['state']}, with {rows}; the sites name the homes {homes}"


main(trial)
