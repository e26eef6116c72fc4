# Expected to fail: see the README's known issues.
"""Under `--keep-hourly`, a snapshot that a clock set back has dated in an earlier hour does not take the place of that hour's own."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks


def trial(s, control):  # In the control the clock does not step back.
    def take(name, hour, minute):
        clock.set(midnight + 3600 * hour + 60 * minute)
        s.run("snapshot", f"east:shop@{name}")

    s.site("east", {"e1": ALL})
    clock, midnight = restart_with_clocks(s)["e1"], int(-time.time()) % 86400
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    take("ten", 10, 30)
    take("eleven", 11, 30)
    take("noon", 12 if control else 10, 40)
    removed = s.run("prune", "east:shop", "--keep-hourly", 24)["removed"]
    return (
        not removed,
        f"of four snapshots from four real hours, --keep-hourly 24 deleted {removed}",
    )


main(trial)
