"""An evacuation is not done while holes that 0.8.0 made still need the site.

A flock moves to west and is salvaged there, and east hears of that. Both sites are upgraded. East is then
evacuated, at first while west is down, and then while it fills its holes over a capped link.
In the control the upgrade comes first."""

import os

from partitioned_sites import jobs_end
from sites_by_hand import Sites
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import need, until


def before(s: Sites) -> None:
    s.found_pair()
    s.load("east", "shop", {"vm": os.urandom(16 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    jobs_end(s, "east")


def after(s: Sites, _: Facts) -> tuple[bool, str]:
    upgrade(s)

    s.stop("w1")
    job = s.run("site", "evacuate", "east", "west", "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 5)
    s.start("w1")
    need(lambda: s.status("west"), 60, "west to start")
    until(lambda: s.run("job", "show", job)["ended"], 10)
    if (state := s.run("job", "show", job)["state"]) != "done":
        return True, f"the evacuation is {state}"
    s.stop("e1")
    missing = s.run("show", "west:shop")["missing_bytes"]
    return not missing, f"the evacuation is done, east is off, and west lacks {missing} bytes"


main(before, after)
