"""A move whose guest does not shut down keeps no other move in the queue for long.

In the control the queue has room for both."""

from held_hand_over import begin_move, found_source, launch_shop
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    found_source(sites)
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    sites.load("east", "mail", {"a": b"x" * 4096})
    sites.run("job", "limits", "east", "--moves", 1 + control)
    begin_move(sites)
    job = sites.run("move", "east:mail", "west", "--disks-only", "--detach")["job"]
    has_moved = until(lambda: sites.run("job", "show", job)["launched"], 45)
    (sites.home / "off").touch()
    return bool(has_moved), f"the second move is {sites.run('job', 'show', job)['state']}"


main(trial)
