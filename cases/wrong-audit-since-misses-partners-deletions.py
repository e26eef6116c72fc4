# Expected to fail: see the README's known issues.
"""`audit --since` lists what another site's schedule has deleted since then, also if it deleted something earlier that day."""

import os
import time

from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control the search reaches back to the day's first deletion.
    def names():
        return {it["name"] for it in s.run("show", "west:shop")["snapshots"]}

    def prunes(since):
        return s.run("audit", "west", "prune", "--since", since)["entries"]

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 2)
    need(lambda: prunes("1h"), 30, "the first deletion")
    time.sleep(5)
    began, before = time.monotonic(), names()
    gone = need(lambda: before - names(), 30, "another deletion")
    since = "1h" if control else f"{time.monotonic() - began + 3:.0f}s"
    found = prunes(since)
    return bool(found), f"west has just deleted {gone}; --since {since} finds {len(found)} entries"


main(trial)
