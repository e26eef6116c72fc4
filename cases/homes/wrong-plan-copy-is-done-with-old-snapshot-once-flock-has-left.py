"""A plan's copy of a flock's present state must not be plainly done if the site has only an old snapshot.

The flock has been evacuated, and has written since. In the control it has been failed back too."""

import os
from contextlib import closing

from cluster import uris
from failed_over import run_plan
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need

PLAN = 'from = "east"\nto = "west"\n[[copy]]\nflock = "shop"\n'


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    need(lambda: run_plan(sites, "site", "evacuate", "east", "west")["state"] == "done", 0, "it")
    work = os.urandom(4096)
    with closing(Disk(uris(sites.run("show", "west:shop"))["vm", "root"])) as disk:
        disk.write(0, work)
        disk.flush()
    if control:
        sites.run("site", "failback", "west", "east")

    (sites.home / "night.toml").write_text(PLAN)
    is_accepted, reply = sites.attempt("plan", "run", "night.toml")
    if not is_accepted or not isinstance(reply, dict):
        return True, f"the plan says: {reply}"
    [row] = reply["flocks"]
    if row["state"] != "done" or row.get("note"):
        return True, f"the plan says: {row}"
    has_work = sites.export(f"west:shop@{row['snapshot']}")["vm"].startswith(work)
    verb = "has" if has_work else "lacks"
    return has_work, f"the copy is done with no note, and {row['snapshot']} {verb} the day's write"


main(trial)
