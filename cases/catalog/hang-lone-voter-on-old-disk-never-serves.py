"""A lone voter with only an old disk serves once `catalog-mark` is deleted, as docs/catalog.md says, so that a backup can be taken.

In the control the voter was not restarted between the copy of its disk and the loss."""

import shutil
import time

from sites_by_hand import main
from verdict import until


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link", "s1": "storage", "h1": "host"})
    catalog, old = sites.home / "e1/data/catalog", sites.home / "old.redb"
    sites.stop("e1")
    shutil.copy(catalog / "catalog.redb", old)
    for _ in range(1 if control else 3):
        sites.start("e1")
        sites.settle("east")
        sites.stop("h1")  # As in a reboot, or an upgrade.
        sites.start("h1")
        time.sleep(2)
        sites.settle("east")
        sites.stop("e1")
    shutil.copy(old, catalog / "catalog.redb")
    (sites.home / "e1/node/catalog-mark").unlink()
    sites.start("e1")
    if until(lambda: sites.run("site", "backup", "east", "backup.json", timeout=25), 60, 1):
        return True, "the backup was taken"
    return False, f"{sites.attempt('status', 'east')[1]}; e1's log ends: {sites.log('e1')[-400:]!r}"


main(trial)
