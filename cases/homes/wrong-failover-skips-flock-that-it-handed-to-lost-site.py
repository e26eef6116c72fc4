"""East hands a flock to west, which is lost before it answers. The flock's standby is north. One of the two failovers must
bring it up, with the writes that east confirmed last, and neither may be done while it runs nowhere.

In the control the flock has a copy at north, and no schedule."""

from failed_over import run_plan, served
from held_hand_over import begin_move, found, hand_over_to_paused_west
from partitioned_sites import get, main, put
from verdict import need


def trial(s, control):
    found(s)
    if control:
        s.run("copy", "east:shop", "north")
    else:
        s.run("protect", "east:shop", "north", "--every", "1h")
        need(
            lambda: (s.run("show", "north:shop")["protection"] or {}).get("snapshot"),
            60,
            "north's copy",
        )
    put(s, "east:shop", "latest")
    begin_move(s)
    hand_over_to_paused_west(s)
    s.stop("w1")

    saw = []
    for site in "east", "north":
        report = run_plan(s, "site", "failover", "west", site, "--force")
        rows = [(it["state"], it.get("note") or it["error"]) for it in report["flocks"]]
        saw.append(f"{site}: {report['state']}, {rows}")
    holds = {it: get(s, f"{it}:shop") for it in ("east", "north") if served(s, f"{it}:shop")}
    return list(holds.values()) == ["latest"], f"{saw}; it runs with {holds}"


main(trial)
