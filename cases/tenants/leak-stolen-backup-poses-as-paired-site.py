"""A site that is made from a stolen backup is refused by the real one's partner, even while the real one is off.

The real one is heard when it returns. In the control the operator pairs the new site, which must then be heard."""

import os

from impostors import double, own_config
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.records("east", "copy.json")
    real = s.config.read_text()
    double(s, "east")
    s.start("double")
    west = real[real.index("[sites.west]") :]
    s.config.write_text(own_config(s).read_text() + west)
    need(lambda: s.run("node", "remove", "east", "e1", "--force"), 60, "the second site")
    need(lambda: s.load("east", "forged", {"a": os.urandom(4096)}) or True, 60, "an import")
    if control:
        s.run("site", "pair", "east", "west")
    s.attempt("copy", "east:forged@one", "west", "--detach", timeout=30)
    has_come = bool(until(lambda: s.run("show", "west:forged"), 25, 1))
    if has_come or control:
        return has_come == control, f"west took the new site's copy: {has_come}"

    s.config.write_text(real)
    s.start("e1")
    s.settle("east")
    is_done, said = s.attempt("copy", "east:shop@one", "west")
    return is_done, f"west refused the double, and the real site's copy: {is_done or said}"


main(trial)
