# Expected to fail: see the README's known issues.
"""`restore --before T` does not take a snapshot that the site knows was made after one which is dated after T."""

import os
import time
from datetime import UTC, datetime

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks


def trial(s, control):  # In the control the clock is never behind.
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    good, ruined = ({"a": os.urandom(1 << 20)} for _ in range(2))
    s.load("east", "shop", good, "good")
    time.sleep(1.1)
    moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1.1)
    s.load("east", "shop", ruined, "ruined", "--update")
    clock.set(0 if control else -3 * 3600)
    s.run("snapshot", "east:shop@later")
    clock.set(0)
    s.run("snapshot", "east:shop@latest")

    is_done, reply = s.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return not control, f"the restore was refused: {reply}"
    is_right = s.export("east:shop") == good
    return is_right, (
        f"of good, [{moment}], ruined, later and latest it restored {reply['snapshot']}, "
        f"which holds the bytes from {'before' if is_right else 'after'} that time"
    )


main(trial)
