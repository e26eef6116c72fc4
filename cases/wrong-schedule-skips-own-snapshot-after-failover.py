# Expected to fail: see the known issues in the README.
"""A promoted site's schedule copies its own newest snapshot once the link heals, also if a later one of the fenced history has arrived."""

import time

from partitioned_sites import ALL, main, put, text_of
from verdict import SetUpFailed, until

EVERY_S = 40


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": bytes(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west", "--every", f"{EVERY_S}s")
    if not until(
        lambda: (sites.run("show", "west:shop").get("protection") or {}).get("snapshot"), 30
    ):
        raise SetUpFailed("no copy arrived")
    sites.cut_link()
    sites.run("promote", "west:shop", "--force")
    sites.run("launch", "west:shop", "--disks-only")

    def names(site):
        return [one["name"] for one in sites.run("show", f"{site}:shop")["snapshots"]]

    time.sleep(2)
    put(sites, "west:shop", "west's work")
    put(sites, "east:shop", "fenced work")
    before = names("west")
    if not until(lambda: names("west") != before, EVERY_S + 5):
        raise SetUpFailed("west took no snapshot")
    own = names("west")[-1]
    sites.run("snapshot", "east:shop@late")
    if not control:
        sites.run("copy", "east:shop@late", "west", "--detach")
    sites.heal()
    if until(lambda: own in names("east"), EVERY_S - 12):
        if not control and "late" not in names("west"):
            raise SetUpFailed("the fenced history's snapshot did not arrive first")
        return True, "west's snapshot was copied"
    protection = sites.run("show", "west:shop")["protection"]
    holds = text_of(sites.export(f"east:shop@{protection['snapshot']}")["a"])
    return (
        False,
        f"west's snapshot is not copied; it reports the copy {protection['snapshot']}, with error {protection['error']}, which holds {holds!r}",
    )


main(trial)
