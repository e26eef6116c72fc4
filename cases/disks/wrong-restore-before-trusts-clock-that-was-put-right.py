"""`restore --before T` takes no snapshot whose own clock, as it has been set since, places it after T.

The node restarts with its clock an hour behind, takes a snapshot, and is then put right. In the control it restarts
with the right time."""

import os
import time
from datetime import UTC, datetime

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from stepped_clock import restart_with_clocks

HOUR_S = 3600


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    good, ruined = ({"a": os.urandom(1 << 20)} for _ in range(2))
    s.load("east", "shop", good, "good")

    s.stop("e1")
    right_s = 5 * HOUR_S  # So long has passed.
    clock.set(right_s if control else right_s - HOUR_S)
    s.start("e1", env=clock.env)
    s.settle("east")
    moment = datetime.fromtimestamp(time.time() + right_s - 600, UTC).isoformat()
    s.load("east", "shop", ruined, "ruined", "--update")
    clock.set(right_s)
    s.run("snapshot", "east:shop@latest")

    is_done, reply = s.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return not control, f"the restore was refused: {reply}"
    return s.export("east:shop") == good, f"`ruined` came 10 minutes after the time: {reply}"


main(trial)
