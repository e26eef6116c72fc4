# Expected to fail: A site whose certificates ran out while it was off never serves again, and neither `node join` nor `site recover` mends that.
"""docs/installing.md: a node that has been off for over two years "runs `node join` again". Area: catalog.

The site is founded and switched off three years ago, by its clock. Today it must serve its snapshot again, by itself or after
the manual's commands. In the control that was one year ago."""

import os

from sites_by_hand import Sites, main
from stepped_clock import Clock
from verdict import until

YEAR = 365 * 86400
IMAGES = {"vm": os.urandom(1 << 20)}


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def serves() -> bool:
        return bool(until(lambda: s.export("east:shop@one", timeout=15) == IMAGES, 20, 1))

    clock = Clock(s.home)
    clock.set(-YEAR if control else -3 * YEAR)
    os.environ.update(clock.env)
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "shop", IMAGES)
    s.stop("e1")
    clock.set(0)

    s.start("e1")
    if serves():
        return True, "the site serves again"
    has_token, token = s.attempt("node", "token", "east", timeout=30)
    s.stop("e1")
    if has_token:
        s.rejoin("e1", token["token"])
    recovered = s.attempt("site", "recover", "--dir", s.home / "e1/node")
    s.start("e1")
    if serves():
        return True, "the site serves again after the manual's commands"
    return False, f"the site is still down. `node token`: {token}. `site recover`: {recovered}"


main(trial)
