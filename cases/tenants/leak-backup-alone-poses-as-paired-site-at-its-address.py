"""A partner takes no machine for a site on a backup's word alone, also with the name and address of a link node that is off.

Nobody with a credential for west has paired it with the new machine. In the control that has another address."""

import os
import shutil

from impostors import own_config, rebuild
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.records("east", "copy.json")
    real = s.config.read_text()
    s.stop("e1")
    shutil.rmtree(s.home / "e1")
    if control:
        s.describe("east", "e1", ALL)
    need(lambda: rebuild(s, "east", "e1")[0], 30, "the second site")
    s.start("e1")
    s.config.write_text(own_config(s).read_text() + real[real.index("[sites.west]") :])
    need(lambda: s.load("east", "forged", {"a": os.urandom(4096)}) or True, 60, "an import")
    s.attempt("copy", "east:forged@one", "west", "--detach", timeout=30)
    has_come = bool(until(lambda: s.run("show", "west:forged"), 25, 1))
    return not has_come, f"west took the new machine's copy: {has_come}"


main(trial)
