"""A backup that was taken after a restore with a clock far ahead can be restored, on a node that remembers that restore or not.
So it can with a clock that is behind the backup, and each restore outranks the last.

In the control the first restore's clock was right."""

import os
from unittest.mock import patch

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import Clock
from verdict import Refused, need


def trial(s, control):
    def restore(backup, days_ahead):
        """Returns the refusal, if there is one."""
        s.stop("c1")
        clock.set(days_ahead * 86400)
        try:
            with patch.dict(os.environ, clock.env):
                s.restore("c1", backup)
        except Refused as error:
            return str(error)
        s.start("c1")
        s.settle("east")

    def back_up(name):
        return s.records("east", name)["revision"]

    clock, images = Clock(s.home), {"a": os.urandom(1 << 20)}
    s.site("east", {"c1": ALL})
    back_up("first.json")
    need(lambda: not restore("first.json", 0 if control else 300), 0, "the first restore")
    s.load("east", "shop", images)
    revisions = [back_up("second.json")]
    for forgets in (True, False):
        s.stop("c1")
        for file in ("restored.json", "catalog-mark") if forgets else ():
            (s.home / "c1/node" / file).unlink()
        for days_ahead in (-1, 0):
            if refusal := restore("second.json", days_ahead):
                return False, f"with a clock {days_ahead} days ahead: {refusal}"
            s.run("gc", "east")
            revisions.append(back_up(f"{forgets}{days_ahead}.json"))
    is_right = revisions == sorted(set(revisions)) and s.export("east:shop@one") == images
    return is_right, f"the backup was restored four times, at the revisions {revisions}"


main(trial)
