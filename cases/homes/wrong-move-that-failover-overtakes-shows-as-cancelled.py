"""A move that a failover overtakes fails and says why, since nobody cancelled it.

Its destination dies before it reads the hand-over. In the control the move is cancelled beforehand."""

from held_hand_over import begin_move, found_source, hand_over_to_paused_west, launch_shop
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    found_source(sites)
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    job = begin_move(sites)
    if control:
        sites.attempt("job", "cancel", job, timeout=5)
        (sites.home / "off").touch()
    else:
        hand_over_to_paused_west(sites)
        sites.stop("w1")
        sites.run("site", "failover", "west", "east", "--force", "--even-if-up")
        sites.start("w1")
    need(lambda: sites.run("job", "show", job)["ended"], 90, "the move to end")
    view = sites.run("job", "show", job)
    is_right = view["state"] == ("cancelled" if control else "failed")
    return is_right, f"the move is {view['state']}: {view['error']}"


main(trial)
