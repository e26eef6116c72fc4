# Expected to fail: see the README's known issues.
"""With the snapshot quota that projects.md advises, a protected flock can be evacuated and failed back twice, and stays protected."""

import os

from failed_over import run_plan
from sites_by_hand import main
from verdict import need, until

KEEP = 2


def trial(sites, control):  # The control has room for ten snapshots more.
    def show(site):
        return sites.run("show", f"{site}:shop")

    def copy_of(site):
        return show(site)["protection"]["snapshot"] or ""

    def goes_on(site):
        for _ in range(KEEP + 1):
            last = copy_of(site)
            if not until(lambda: copy_of(site) != last and copy_of(site).startswith("auto"), 20):
                return False
        return True

    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("rm", "east:shop@one", "--yes")
    sites.run("launch", "east:shop", "--disks-only")
    for site in ("east", "west"):
        sites.run("project", "set", site, "default", "--snapshots", KEEP + 2 + 10 * control)
    sites.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", KEEP)
    need(lambda: goes_on("east"), 0, "the first copies")
    for night in (1, 2):
        for kind, source, to in ("evacuate", "east", "west"), ("failback", "west", "east"):
            report = run_plan(sites, "site", kind, source, to)
            if report["state"] != "done":
                return False, f"{kind} {night} is {report['state']}: {report['error']}"
            if not goes_on(to):
                names = [it["name"] for it in show(to)["snapshots"]]
                return (
                    False,
                    f"after {kind} {night} no copy is made: {show(to)['protection']['error']}; {to} has {names}",
                )
    return True, "it moved four times, and is still protected"


main(trial)
