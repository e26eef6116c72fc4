"""An evacuation is not done while its site is the only way by which the holes that it passed on are being filled.

North is paired only with west. West has salvaged a flock from east, which is back, and fills its holes over a capped
link. West is evacuated to north, and switched off if that is done. In the control the cap is lifted first."""

import os

from chained_sites import chain
from salvaged import await_filling
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def missing() -> int:
        return s.run("show", "north:shop")["missing_bytes"]

    chain(s, "east", "west", "north")
    s.load("east", "shop", {"a": os.urandom(16 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "1mbit")
    s.run("move", "east:shop", "west")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    s.start("east1")
    need(lambda: s.status("east"), 60, "east to start")
    if control:
        s.run("link", "cap", "east", "west", "off")
        await_filling(s, "west:shop")
    job = s.run("site", "evacuate", "west", "north", "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 30)
    if (state := s.run("job", "show", job)["state"]) != "done":
        return not control, f"the evacuation is {state}"
    s.stop("west1")
    until(lambda: not missing(), 10)
    return not missing(), f"the evacuation is done, west is off, and north lacks {missing()} bytes"


main(trial)
