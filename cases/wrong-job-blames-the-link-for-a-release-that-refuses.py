"""The job of a flock that is arriving from 0.5.0 at an upgraded site says to upgrade, and does not blame the network.

In the control the source is down, and the job must not say to upgrade."""

import time

from cluster import binary, old_release
from sites_by_hand import main
from slow_arrival import arrive
from verdict import until


def trial(sites, control):
    def error():
        return sites.run("job", "show", job, program=binary())["error"] or ""

    job, _ = arrive(sites)
    sites.stop("w1", *["e1"] * control)
    sites.start("w1", binary())
    until(lambda: error() if control else "upgrade" in error(), 60)
    said = []
    for _ in range(40):
        said.append(error())
        time.sleep(0.5)
    wrong = [text for text in said if not text or ("upgrade" in text) == control]
    return not wrong, f"{len(wrong)} of {len(said)} answers were wrong: {set(wrong or said)}"


main(trial, old_release("5c4d54e"))
