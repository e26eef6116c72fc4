# Expected to fail: see the known issues in the README.
"""After a catalog restore, a snapshot that verifies gets all its copies, or else the site does not call itself healthy."""

import os
import shutil
import time

from sites_by_hand import main
from verdict import (
    until,
)


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    images = {"a": os.urandom(8 << 20)}
    sites.load("east", "shop", images)
    sites.load("east", "other", {"a": os.urandom(1 << 20)})
    sites.settle("east")
    sites.run("site", "backup", "east", "backup.json")
    sites.run("rm", "east:shop", "--yes")
    sites.stop("s3")
    for _ in range(0 if control else 2):  # s3 misses the sweep.
        sites.run("gc", "east")
    sites.start("s3")
    sites.settle("east")

    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    time.sleep(5)
    done, verified = sites.attempt("verify", "east:shop@one")  # Step 5.
    if not done or not verified["ok"]:
        return True, f"the snapshot does not verify, so the operator removes it: {verified}"
    for _ in range(2):  # Step 6.
        sites.attempt("gc", "east")
    if until(lambda: sites.run("verify", "east:shop@one")["copies_min"] == 3, 45, pause=3):
        return True, "the snapshot has three copies"
    status, verified = sites.status("east"), sites.run("verify", "east:shop@one")
    if not status["healthy"]:
        return True, f"the site says so: {status['problems']}"
    print("verify ->", verified)
    print("ok-to-stop s3 ->", sites.attempt("node", "ok-to-stop", "east", "s3"))
    sites.stop("s3")
    shutil.rmtree(sites.home / "s3/data")
    (sites.home / "s3/data").mkdir()
    sites.rejoin("s3")
    sites.start("s3")
    time.sleep(8)
    return False, (
        f"the site was healthy with {verified['copies_min']} copy of the snapshot; after one disk is replaced, "
        f"verify says {sites.attempt('verify', 'east:shop@one')[1]}"
    )


main(trial)
