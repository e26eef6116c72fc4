"""`site recover` names both protocols if it finds that the site's nodes still run the last release.

The package has been installed, which restarts nothing, and two of three voters are then lost. The command must not
say that there is no log and send the operator to a backup. In the control the nodes run this release."""

import os

from cluster import binary
from last_release import last_release
from sites_by_hand import Sites, main
from verdict import CONTROL, need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", dict.fromkeys(["e1", "e2", "e3"], "catalog,link,storage"))
    need(lambda: len(s.voters("e3")) == 3, 60, "three voters")
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.program = binary()
    s.stop("e1", "e2")
    need(lambda: s.listens("e3"), 60, "e3")
    recover = "site", "recover", "--dir", s.home / "e3/node", "--lost", "e1", "e2"
    is_done, said = s.attempt(*recover, timeout=200)
    return is_done or "protocol" in str(said), f"e3 runs and has a log, and the command said {said}"


main(trial, None if CONTROL else last_release())
