"""A dry run is ready only if nothing is known to stop the plan. In the control north stays up."""

import time

from chained_sites import mesh
from failed_over import copied
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need, until

EVACUATE = ("site", "evacuate", "east", "west")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    copied(s, "shop", launch=False)
    jobs_end(s, "east")
    s.stop("east1", *([] if control else ["north1"]))
    time.sleep(8)
    s.start("east1")
    need(lambda: s.status("east")["healthy"], 60, "east", 0.3)
    if not until(lambda: s.run(*EVACUATE, "--dry-run")["ready"], 5, 1):
        return not control, f"not ready: {s.attempt(*EVACUATE, '--dry-run')[1]}"
    job = s.run(*EVACUATE, "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 15, 0.5)
    report = s.run("job", "show", job)
    return report["state"] == "done", f"ready, and then {report['state']}: {report['error']}"


main(trial)
