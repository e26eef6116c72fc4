"""While a flock runs on data that has not arrived, the web page shows bytes left and its arriving disks, also if its move's launch had failed."""

import os
import re

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import SetUpFailed
from web_page import page


def trial(sites, control):
    hook, fault = sites.home / "start.sh", sites.home / "fault"
    hook.write_text(f"#!/bin/sh\ntest ! -e {fault}\n")
    hook.chmod(0o755)
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--start-hook", hook])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(64 << 20)})
    sites.run("link", "cap", "east", "west", "1mbit")
    if not control:
        fault.touch()  # The VM does not start at the first try.
    sites.attempt("move", "east:shop", "west", "--disks-only")
    fault.unlink(missing_ok=True)
    sites.run("launch", "west:shop", "--disks-only")

    html = page(sites, "west")
    left = re.search(r'data-total="left"><b[^>]*>([^<]*)', html)
    remaining = sites.run("job", "ls", "west")["jobs"][0]["bytes_remaining"]
    if not left or not remaining:
        raise SetUpFailed("the page did not load, or the flock has arrived")
    is_empty = "Nothing is arriving" in html
    return left[1] != "0 B" and not is_empty, (
        f"{remaining} bytes have yet to arrive; the page says {left[1]} left"
        + ', and "Nothing is arriving"' * is_empty
    )


main(trial)
