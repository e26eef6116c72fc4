"""A flock runs on at its source if the destination's hosts fill while its guests shut down.

In the control they keep their room, and it runs there."""

import resource
import time

from failed_over import served
from held_hand_over import begin_move, found_source, launch_shop
from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    found_source(sites)
    sites.site("west", {"w": "catalog,link,storage", "h": "host"})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    job = begin_move(sites)
    if not control:
        resource.prlimit(sites.nodes["h"]["process"].pid, resource.RLIMIT_NOFILE, (3, 3))
        need(
            lambda: "h takes no more VMs" in str(sites.status("west")["problems"]),
            50,
            "a full host",
        )
        time.sleep(6)  # `status` asks the host, whose own report has reached the catalog by now.
    (sites.home / "off").touch()
    until(lambda: sites.run("job", "show", job)["ended"], 40)
    shown = sites.run("job", "show", job)
    is_up = shown["ended"] and served(sites, "west:shop" if control else "east:shop")
    return bool(is_up), f"the move is {shown['state']}: {shown['error']}"


main(trial)
