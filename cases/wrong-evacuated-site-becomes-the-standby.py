# Expected to fail: see the README's known issues.
"""A flock that is evacuated to a third site keeps its standby, also if it had earlier changed places with that."""

import time

from chained_sites import mesh
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):  # The control repeats the schedule at west, as `show` gives it there.
    def protection(site):
        return sites.run("show", f"{site}:shop")["protection"]

    mesh(sites, "east", "west", "north")
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west", "--every", "2s")
    sites.run("job", "wait", sites.run("move", "east:shop", "west")["job"])
    if control:
        sites.run("protect", "west:shop", "east", "--every", "2s")
    need(lambda: protection("west")["site"] == "east", 30, "east to be the standby")
    sites.run("site", "evacuate", "west", "north")
    sites.stop("west1")
    time.sleep(10)
    is_right = until(lambda: (protection("east") or {}).get("age_s", 99) < 8, 15, 1)
    return bool(is_right), (
        f"north's standby is {protection('north')['site']}; east calls itself the standby of "
        f"{sites.run('show', 'east:shop')['home']}, with a copy {protection('east')['age_s']:.0f} s old"
    )


main(trial)
