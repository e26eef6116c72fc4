"""A site that has given all that it has of a flock is not held up by holes that only a lost third site could fill.

The flock is salvaged at west, since east is lost for good. It moves on to north and is salvaged again while west is
down. West returns, and north fetches all that west has. In the control the second move needs no salvage."""

from lost_first_source import move_to_north, salvage_at_west
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    lost = salvage_at_west(s)
    move_to_north(s, lost, salvages_again=not control)

    s.run("rm", "west:shop", "--yes")
    job = s.run("site", "evacuate", "west", "north", "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 30)
    shown = s.run("job", "show", job)
    return shown["state"] == "done", (
        f"north lacks only the {lost} bytes that west lacked; "
        f"the evacuation is {shown['state']}: {shown['step']}"
    )


main(trial)
