"""Once a damaged copy has been mended at both sites, the home's `protection` counts it again and reports no damage.

In the control only the standby loses the chunk."""

import os

from lose_chunks import lose_in
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def protection():
        return s.run("show", "east:shop")["protection"]

    s.found_pair()
    image = {"a": os.urandom(1 << 20)}
    s.load("east", "shop", image)
    s.run("protect", "east:shop", "west", "--every", "24h")
    name = need(lambda: protection()["snapshot"], 60, "the first copy")
    jobs_end(s, "east")
    for node in ["w1"] if control else ["w1", "e1"]:
        lose_in(s.home / node / "data", image["a"][70000:70100])
    s.attempt("verify", f"west:shop@{name}")
    until(lambda: protection()["error"], 15)
    s.load("east", "again", image)
    for site in ("east", "west"):
        need(lambda site=site: not s.status(site)["damaged"], 90, "the mending", 1)
        s.run("verify", f"{site}:shop@{name}")
    is_right = until(lambda: protection()["snapshot"] and not protection()["error"], 25, 1)
    return bool(is_right), f"both sites verify {name}, and east reports {protection()}"


main(trial)
