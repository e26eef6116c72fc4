"""A failover calls off a move to the lost site that has yet to hand over, and the flock runs on where it is.

The guest shuts down only once the failover has begun. In the control no move is under way."""

from failed_over import served
from held_hand_over import begin_move, found_source, launch_shop
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    found_source(sites)
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    sites.load("west", "mail", {"vm": b"m" * (1 << 20)})
    sites.run("copy", "west:mail", "east")
    if not control:
        begin_move(sites)
    job = sites.run("site", "failover", "west", "east", "--force", "--even-if-up", "--detach")[
        "job"
    ]

    def states() -> dict[str, str]:
        return {it["flock"]: it["state"] for it in sites.run("job", "show", job)["flocks"]}

    until(lambda: control or states().get("shop") == "stalled", 20)
    (sites.home / "off").touch()
    need(lambda: sites.run("job", "show", job)["ended"], 90, "the failover to end")
    expected = {"mail": "done"} if control else {"mail": "done", "shop": "skipped"}
    home = sites.run("show", "east:shop")["home"]
    is_right = states() == expected and home == "east" and bool(served(sites, "east:shop"))
    return is_right, f"the failover has {states()}, and shop lives at {home}"


main(trial)
