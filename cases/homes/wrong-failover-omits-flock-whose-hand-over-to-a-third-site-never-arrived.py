"""A failover at the standby takes a flock that the lost site was moving elsewhere, or fails for it.

East hands `shop` over to west, which dies before it has taken it and returns behind a cut link. The standby, north,
restarts its link node, and then east is lost. In the control no word from east reaches north meanwhile."""

from failed_over import run_plan
from held_hand_over import begin_move, found, hand_over_to_paused_west
from partitioned_sites import main
from verdict import SetUpFailed, need, until


def trial(sites, control):
    found(sites)
    sites.run("protect", "east:shop", "north", "--every", "1h")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    begin_move(sites)
    if control:
        sites.cut(["e1"], ["n1"], "standby")
    hand_over_to_paused_west(sites)
    sites.cut(["e1"], ["w1"])
    sites.stop("w1")
    sites.start("w1")
    if need(lambda: sites.run("show", "west:shop"), 60, "west")["home"] != "east":
        raise SetUpFailed("west has taken the flock")
    if not control:
        sites.stop("n1")
        sites.start("n1")
        need(lambda: sites.status("north"), 60, "north")
        # It asks its partners for news a few seconds after each start.
        until(lambda: sites.run("show", "north:shop")["home"] == "west", 30)
    sites.stop("e1")

    saw, states = [], set()
    for site in "north", "west":
        report = run_plan(sites, "site", "failover", "east", site, "--force")
        rows = [(it["state"], it.get("note") or it.get("error")) for it in report["flocks"]]
        states.update(state for state, _ in rows)
        saw.append(f"at {site} it is {report['state']}, with {rows}")
    return bool(states - {"skipped"}), "; ".join(saw)


main(trial)
