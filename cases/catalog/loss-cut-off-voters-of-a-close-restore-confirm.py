"""The voters of one restore confirm nothing after another that follows within seconds, though they hear of it from nobody.

The first restore's clock is an hour ahead, and the second's an hour behind. Needs cc. In the control both are right."""

import os
from unittest.mock import patch

from sites_by_hand import main
from stepped_clock import Clock
from verdict import need, until


def trial(s, control):
    def restore(name, hours):
        clock.set(0 if control else 3600 * hours)
        with patch.dict(os.environ, clock.env):
            s.restore(name, "backup.json")
        s.start(name)

    def add(network):
        return s.run("network", "set", "east", network, "--bridge", network, timeout=5)

    clock, stores = Clock(s.home), ("s1", "s2", "s3")
    s.site("east", {"c1": "catalog,link", **dict.fromkeys(stores, "storage")}, apart=True)
    voters = s.voters("c1")
    s.run("site", "backup", "east", "backup.json")
    s.stop("c1")
    restore("c1", 1)
    need(lambda: add("first") and s.voters("c1") == voters, 60, "the first restore's voters")
    s.stop(*voters, "s1")
    restore("s1", -1)
    s.nodes["s1"]["roles"] = "catalog,link,storage"
    s.list_urls("east")
    need(lambda: add("second"), 60, "the second restore")

    s.stop(*stores)
    for name in voters:
        s.start(name)
    need(
        lambda: s.run("ls", "east", "--stale", timeout=5),
        60,
        "the first restore's voters to elect a leader",
    )
    if until(lambda: add("late"), 10):
        return False, "the first restore's voters confirmed a change"
    for name in stores:
        s.start(name)
    s.settle("east")
    found = str(s.run("network", "ls", "east"))
    return "second" in found and "first" not in found, f"the site has {found}"


main(trial)
