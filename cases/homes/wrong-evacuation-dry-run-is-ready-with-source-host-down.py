"""An evacuation's dry run must name a flock that cannot be stopped because `status` shows its host as down.

In the control both runs have `--force`, which needs no answer from the host."""

import os

from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": "catalog,link,storage", "host": "host"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.stop("host")
    need(lambda: sites.status("east")["hostless_flocks"], 60, "status to name the flock", 0.5)

    evacuate = ("site", "evacuate", "east", "west", *["--force"] * control)
    is_ready, _ = sites.attempt(*evacuate, "--dry-run")
    [row] = run_plan(sites, *evacuate)["flocks"]
    said = "ready" if is_ready else "not ready"
    return is_ready == (row["state"] == "done"), (
        f"the dry run is {said}, and the flock's move is {row['state']}: {row['error']}"
    )


main(trial)
