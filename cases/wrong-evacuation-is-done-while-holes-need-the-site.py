# Expected to fail: see the README's known issues.
"""An evacuation is not done while a flock that it moved, and that was salvaged, still needs the site to fill its holes."""

import os

from partitioned_sites import main
from verdict import need, until


def trial(sites, control):  # The control waits for the link, and salvages nothing.
    def lacks_data():
        view = sites.run("show", "west:shop")
        return view.get("missing_bytes") or view["depends_on_source"]

    def has_ended(job):
        return sites.run("job", "show", job)["ended"]

    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(16 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("link", "cap", "east", "west", "2mbit")
    first = sites.run("site", "evacuate", "east", "west", "--detach")["job"]
    need(lambda: sites.run("show", "west:shop")["state"] == "running", 60, "the hand-over")
    sites.cut_link()
    if not control:
        sites.run("salvage", "west:shop")
    sites.heal()
    if not control:
        until(lambda: has_ended(first), 20)

    job = sites.run("site", "evacuate", "east", "west", "--detach")["job"]
    until(lambda: has_ended(job), 8)
    state = sites.run("job", "show", job)["state"]
    if state != "done":
        return True, f"the second evacuation is {state}"
    sites.stop("e1")
    return (
        not lacks_data(),
        f"the evacuation is done, east is off, and west lacks {lacks_data()} bytes",
    )


main(trial)
