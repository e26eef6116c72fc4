"""Confirmed snapshots outlive a passing read error on one voter's file, if the second lags and the third, on a new disk, has copied only part of the log.

Needs cc. In the control the third has copied nothing."""

import shutil

from sites_by_hand import main
from unreadable_catalog import Voters, crash_library
from verdict import need


def trial(s, control):
    voters, crash = Voters(s), crash_library(s)
    need(lambda: all(len(s.voters(name)) == 3 for name in s.nodes), 60, "all to know the voters")
    s.stop("c1")
    voters.load("latecomer")
    s.stop("c0", "c2")
    shutil.rmtree(voters.folder("c2"))
    if not control:
        s.start("c0")
        for name in "c1", "c2":
            s.start(name, env={"LD_PRELOAD": crash})
        need(lambda: s.exit_status("c1") and s.exit_status("c2"), 60, "c1 and c2 to die")
    voters.restart_with_passing_error("c0")
    s.start("c1")
    s.start("c2")
    return voters.verdict("latecomer")


main(trial)
