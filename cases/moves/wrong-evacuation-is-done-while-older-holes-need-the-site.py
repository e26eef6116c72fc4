"""An evacuation is not done while holes that the last release made still need the site.

A flock moves to west and is salvaged there, and east hears of that. Both sites are upgraded. East is then
evacuated while west fills its holes over a capped link. In the control the upgrade comes first."""

import os

from last_release import last_release
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from upgraded_sites import upgrade
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    if control:
        upgrade(s)
    s.load("east", "shop", {"vm": os.urandom(16 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    jobs_end(s, "east")
    upgrade(s)

    job = s.run("site", "evacuate", "east", "west", "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 10)
    if (state := s.run("job", "show", job)["state"]) != "done":
        return True, f"the evacuation is {state}"
    s.stop("e1")
    missing = s.run("show", "west:shop")["missing_bytes"]
    return not missing, f"the evacuation is done, east is off, and west lacks {missing} bytes"


main(trial, last_release())
