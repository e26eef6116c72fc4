# Expected to fail: see the README's known issues.
"""The byte totals of a source's web page count each move of an evacuation once.

The totals are added up from `/v1/night` as the page does it. If they are wrong and Chromium is there, the page itself has the last word."""

import json
import os
import re
import shutil

from site_reports import get
from sites_by_hand import main

FLOCKS = ("a", "b", "c")


def total_of_api(s):
    night = json.loads(get(s, "east", "/v1/night"))
    listed = sum(job["link_bytes"] or 0 for job in night["jobs"] if job["to"])
    return listed + night["unlisted"]["link_bytes"]


def total_of_page(s):
    from web_page import page

    total = re.search(r'data-total="over the link"><b[^>]*>([\d.]+) MB', page(s, "east"))
    return float(total[1]) * 1e6


def trial(s, control):  # In the control each flock is moved by a command of its own.
    s.found_pair()
    for flock in FLOCKS:
        s.load("east", flock, {"a": os.urandom(4 << 20)})
        if control:
            s.run("job", "wait", s.run("move", f"east:{flock}", "west", "--keep-stopped")["job"])
    if not control:
        s.run("site", "evacuate", "east", "west")
    moves = [job for job in s.run("job", "ls", "east")["jobs"] if job["kind"] == "move"]
    crossed, shown = sum(job["link_bytes"] for job in moves), total_of_api(s)
    if shown > 1.2 * crossed and shutil.which("chromium"):
        shown = total_of_page(s)
    return shown <= 1.2 * crossed, (
        f"{len(moves)} moves sent {crossed / 1e6:.1f} MB; east's page says {shown / 1e6:.1f} MB over the link"
    )


main(trial)
