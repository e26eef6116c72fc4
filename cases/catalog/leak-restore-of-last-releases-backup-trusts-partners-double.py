"""A site that is made from a stolen backup is refused by the real one's partner, also after the partner has restored
a backup of 0.8.0. In the control it restores one of this release."""

import os

from impostors import double, own_config
from sites_by_hand import Sites
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import CONTROL, need, until


def before(s: Sites) -> None:
    s.found_pair()
    s.run("site", "backup", "west", "older")


def after(s: Sites, _: Facts) -> tuple[bool, str]:
    upgrade(s)
    need(lambda: "partner_keys" in str(s.records("west", "seen.json")), 60, "east's keys", 1)
    s.run("site", "backup", "west", "newer")
    s.restart_restored("w1", s.home / ("newer" if CONTROL else "older"))

    s.records("east", "copy.json")
    real = s.config.read_text()
    double(s, "east")
    s.start("double")
    s.config.write_text(own_config(s).read_text() + real[real.index("[sites.west]") :])
    need(lambda: s.run("node", "remove", "east", "e1", "--force"), 60, "the second site")
    need(lambda: s.load("east", "forged", {"a": os.urandom(4096)}) or True, 60, "an import")
    s.attempt("copy", "east:forged@one", "west", "--detach", timeout=30)
    has_come = bool(until(lambda: s.run("show", "west:forged"), 25, 1))
    return not has_come, f"west took the double's copy: {has_come}"


main(before, after, control_is_stored=True)
