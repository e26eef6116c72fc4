"""A site that is rebuilt with a right clock serves, once the time of an earlier restore's fast clock has passed.

Needs cc. In the control that clock was right."""

import os
import shutil
import time
from unittest.mock import patch

from sites_by_hand import main
from stepped_clock import Clock
from verdict import need, until

VOTERS, AHEAD_S = ["c0", "c1", "c2"], 30


def trial(s, control):
    def start(*names):
        for name in names:
            s.start(name)
        time.sleep(3)
        s.settle("east")
        need(lambda: s.voters("c0") == VOTERS, 60, "three voters")

    clock = Clock(s.home)
    clock.set(0 if control else AHEAD_S)
    s.site("east", {**dict.fromkeys(VOTERS, "catalog,link"), "s": "storage"})
    s.run("site", "backup", "east", "first.json")
    s.stop(*VOTERS)
    with patch.dict(os.environ, clock.env):
        s.restore("c0", "first.json")
    passed = time.monotonic() + AHEAD_S + 5
    start(*VOTERS)
    s.run("site", "backup", "east", "second.json")
    s.stop(*VOTERS)
    need(lambda: s.restore("c0", "second.json"), 60, "a restore with a right clock", 1)
    start(*VOTERS)
    time.sleep(max(0, passed - time.monotonic()))

    s.stop(*VOTERS)
    shutil.rmtree(s.home / "c0/node"), shutil.rmtree(s.home / "c0/data")
    s.admitted("site", "init", "east", "--force", "--backup", "second.json", *s.options("c0"))
    s.start("c0")
    time.sleep(3)
    serves = bool(until(lambda: s.run("ls", "east", timeout=5), 15))
    is_overruled = "from before a restore" in s.log("c0").rpartition("started")[2]
    return (
        serves,
        f"serves: {serves}; overruled: {is_overruled}",
    )


main(trial)
