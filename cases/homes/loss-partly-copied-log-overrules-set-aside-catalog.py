"""Confirmed snapshots outlive a passing read error on one voter's file, if the second lags and the third, whose file was damaged, has copied only part of the log.

Needs cc. In the control the third has copied all of it."""

from sites_by_hand import main
from unreadable_catalog import Voters, crash_library
from verdict import need


def trial(s, control):
    voters, crash = Voters(s), crash_library(s)
    s.stop("c1")
    voters.load("latecomer")
    s.stop("c0", "c2")
    s.start("c0")
    s.start("c1", env={"LD_PRELOAD": crash})
    with open(voters.folder("c2") / "catalog.redb", "r+b") as file:
        file.write(b"Z" * 4096)
    s.start("c2", env={"LD_PRELOAD": "" if control else crash})
    need(lambda: s.exit_status("c1"), 60, "c1 to die")
    if control:
        need(lambda: s.run("network", "set", "east", "lan", "--bridge", "br0"), 60, "a commit")
        s.stop("c2")
    need(lambda: s.exit_status("c2"), 60, "c2 to die")
    voters.restart_with_passing_error("c0")
    s.start("c1")
    s.start("c2", env={"LD_PRELOAD": str(voters.library)})
    return voters.verdict("latecomer")


main(trial)
