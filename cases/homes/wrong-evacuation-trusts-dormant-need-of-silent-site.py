"""An evacuation is not done while a paired site, which it cannot ask, has holes that only this site can fill.

West salvages a flock. It is restored from an old backup, and then from the newest, and is still down from that
when east is evacuated to north. In the control the first restore is of the newest backup too."""

from chained_sites import mesh
from passed_on_holes import collect, salvage_at_west, start_east
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    s.run("site", "backup", "west", "old.json")
    salvage_at_west(s)
    s.run("stop", "west:shop")
    start_east(s)
    s.run("site", "backup", "west", "new.json")
    s.restart_restored("west1", s.home / ("new.json" if control else "old.json"))
    collect(s, "east")
    s.stop("west1")
    s.restore("west1", s.home / "new.json")

    job = s.run("site", "evacuate", "east", "north", "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 20)
    if (state := s.run("job", "show", job)["state"]) != "done":
        return True, f"the evacuation is {state}"
    s.stop("east1")
    s.start("west1")
    missing = need(lambda: s.run("show", "west:shop"), 60, "west to start")["missing_bytes"]
    return not missing, f"the evacuation is done, east is off, and west lacks {missing} bytes"


main(trial)
