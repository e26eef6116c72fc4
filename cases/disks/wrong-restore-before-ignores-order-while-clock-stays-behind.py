"""`restore --before T` takes no snapshot that follows one dated after T, also while the clock is still behind.

The clock is set back by 15 s and stays so. In the control it is never set."""

import os
import time
from datetime import UTC, datetime

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from stepped_clock import restart_with_clocks

STEP_S = 15


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    good, ruined = ({"a": os.urandom(1 << 20)} for _ in range(2))
    s.load("east", "shop", good, "good")
    time.sleep(1)
    moment = datetime.now(UTC).isoformat()
    time.sleep(1)
    s.load("east", "shop", ruined, "ruined", "--update")
    clock.set(0 if control else -STEP_S)
    s.run("snapshot", "east:shop@later")
    time.sleep(STEP_S)

    is_done, reply = s.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return not control, f"the restore was refused: {reply}"
    return s.export("east:shop") == good, f"of good, [the time], ruined and later: {reply}"


main(trial)
