"""Once a standby's catalog is restored from a backup, the copy that the home reports under `protection` exists there.

With --replace, the standby is founded anew and paired with `--replace` instead."""

import os
import shutil
import sys

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need, until


def found_again(sites):
    shutil.rmtree(sites.home / "w1")
    sites.config.write_text(sites.config.read_text().split("[sites.west]")[0])
    sites.site("west", {"w2": ALL})
    sites.run("site", "pair", "east", "west", "--replace")


def trial(sites, control):  # In the control the backup is taken after the copy.
    def protection():
        return sites.run("show", "east:shop")["protection"]

    def is_true():
        named = protection()["snapshot"]
        return not named or sites.run("verify", f"west:shop@{named}")["ok"]

    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "west", "backup.json")
    sites.run("protect", "east:shop", "west", "--every", "24h")
    need(lambda: protection()["snapshot"], 60, "the first copy")
    jobs_end(sites, "east")
    jobs_end(sites, "west")
    if control:
        sites.run("site", "backup", "west", "backup.json")

    sites.stop("w1")
    if "--replace" in sys.argv:
        found_again(sites)
    else:
        sites.restore("w1", "backup.json")
        sites.start("w1")
        sites.settle("west")
        jobs_end(sites, "west")  # The two sites have spoken since the restore.
        sites.run("gc", "west")

    is_right = bool(until(is_true, 20, 1))
    now = protection()
    return is_right, (
        f"east reports {now['snapshot']} at west, {now['age_s']} s old, error {now['error']}; "
        f"west lists {[flock['name'] for flock in sites.run('ls', 'west')['flocks']]}"
    )


main(trial)
