"""An export that is minutes old is not ended as idle because one link node's clock is two hours off. Needs cc."""

import os
import time

from partitioned_sites import ALL
from paused_export import TIDY_S, export_around
from sites_by_hand import main
from stepped_clock import restart_with_clocks


def trial(sites, control):  # In the control the clocks are half an hour apart.
    sites.site("east", {"e1": ALL, "e2": "link"})
    clocks = restart_with_clocks(sites)
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(192 << 20)})
    skew_s, timers_s, config = (1800 if control else 7200), 0, sites.config.read_text()
    urls = next(line for line in config.splitlines() if line.startswith("urls"))
    # Which node tidies goes by their names, so each has its turn at being ahead.
    for ahead, asked in (("e1", 3), ("e2", 1)):

        def set_clocks(ahead=ahead):
            for name, clock in clocks.items():
                clock.set(skew_s * (name == ahead), timers_s)

        def bring_tidying_forward():
            nonlocal timers_s
            for _ in range(TIDY_S):
                timers_s += 1
                set_clocks()
                time.sleep(0.015)
            time.sleep(2)

        set_clocks()
        url = urls.split('"')[asked]
        sites.config.write_text(config.replace(urls, f'urls = ["{url}"]'))
        if error := export_around(sites, sites.home / f"out-{ahead}", bring_tidying_forward):
            return False, f"with {ahead} ahead: {error}"
    return True, "both exports ended well"


main(trial)
