"""The source's web page shows about the same share of a flock as arrived as the destination's, also if its disks are alike."""

import os
import re

from sites_by_hand import main
from verdict import SetUpFailed, need
from web_page import page

SIZE = 32 << 20


def trial(sites, control):  # In the control the disks have nothing in common.
    def percent(site):
        shown = need(
            lambda: re.search(r'data-share="(\d+)%', page(sites, site, "jobs")), 60, "the page"
        )
        return int(shown[1])

    sites.found_pair()
    base = os.urandom(SIZE)
    sites.load("east", "shop", {vm: os.urandom(SIZE) if control else base for vm in "abcd"})
    sites.run("link", "cap", "east", "west", "1mbit")
    job = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    need(lambda: sites.run("job", "show", job)["link_bytes"] > 2 << 20, 120, "some data to cross")

    # The destination is read last, so time can only narrow the gap.
    source, destination = percent("east"), percent("west")
    crossed = 100 * sites.run("job", "show", job)["link_bytes"] // SIZE
    if crossed > 50:
        raise SetUpFailed("too much has crossed")
    return source < destination + 10 and destination < crossed + 10, (
        f"{crossed}% of one disk has crossed; the source says {source}%, and the destination {destination}%"
    )


main(trial)
