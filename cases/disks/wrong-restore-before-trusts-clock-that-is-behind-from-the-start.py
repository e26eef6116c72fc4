"""`restore --before T` takes no snapshot from after T, also if the site's clock has been behind since its node started.

The operator's own clock is right, and every request carries its time. The restore may be refused. In the control the node's is right too."""

import os
import time
from datetime import UTC, datetime

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from stepped_clock import Clock

HOUR_S = 3600


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    good, ruined = ({"a": os.urandom(1 << 20)} for _ in range(2))
    s.load("east", "shop", good, "good")
    s.stop("e1")
    (s.home / "own").mkdir()
    node, own, right_s = Clock(s.home), Clock(s.home / "own"), 5 * HOUR_S  # So long has passed.
    node.set(right_s if control else right_s - HOUR_S)
    own.set(right_s)
    s.start("e1", env=node.env)
    os.environ.update(own.env)
    s.settle("east")
    moment = datetime.fromtimestamp(time.time() + right_s - 600, UTC).isoformat()
    s.load("east", "shop", ruined, "ruined", "--update")
    is_done, reply = s.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return not control, f"the restore was refused: {reply}"
    return s.export("east:shop") == good, f"`ruined` came 10 minutes after the time: {reply}"


main(trial)
