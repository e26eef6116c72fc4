"""After a restore `status` names an arriving flock whose data both sites have collected since the backup.

In the control the backup is taken once the flock has arrived."""

import os

from collected_arrival import move_collect_and_restore
from sites_by_hand import main
from verdict import until


def trial(s, control):
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(16 << 20)})
    move_collect_and_restore(s, control)
    until(lambda: s.status("west")["damaged"], 40)
    s.attempt("gc", "west")
    is_whole, verified = s.attempt("verify", "west:shop")
    status = s.status("west")
    saw = (
        f"{status['state']}, damaged: {status['damaged']}, {status['problems']}; verify: {verified}"
    )
    return is_whole or bool(status["damaged"]), saw


main(trial)
