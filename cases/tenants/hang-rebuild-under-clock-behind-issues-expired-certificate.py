"""`site init --backup` and `site recover --data` leave a certificate that works, though their clock was three years behind."""

import os
import shutil
from unittest.mock import patch

from sites_by_hand import Sites, main
from stepped_clock import Clock
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:  # In the control the clock is right.
    s.site("east", {"e1": "catalog,link,storage"})
    s.run("site", "backup", "east", "backup")
    clock = Clock(s.home)
    clock.set(0 if control else -3 * 365 * 86400)
    for words in (
        ["init", "east", "--force", "--backup", "backup", *s.options("e1")],
        ["recover", "--dir", s.home / "e1/node", "--data", s.home / "e1/data"],
    ):
        s.stop("e1")
        s.clear_memory("e1")
        shutil.rmtree(s.home / "e1/node")
        with patch.dict(os.environ, clock.env):
            s.run("site", *words)
        s.start("e1")
        if not until(lambda: s.status("east"), 30):
            return False, f"after `site {words[0]}`: {s.attempt('status', 'east')[1]}"
    return True, "the site serves after both"


main(trial)
