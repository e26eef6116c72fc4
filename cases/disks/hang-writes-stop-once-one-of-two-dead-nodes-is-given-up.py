"""With two of four storage nodes down, snapshots and writes go on, also once one of the two has been given up.

That happens by itself after ten minutes (run with --wait), or at once by `node remove --force`, as `status` advises.
The control gives neither up.
"""

import os
import sys
import time

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main

MIB = 1 << 20


def trial(s, control):
    s.site("east", {"head": "catalog,link,host", **{f"s{n}": "storage" for n in range(1, 5)}})
    s.load("east", "shop", {"db": os.urandom(8 * MIB)})
    disk = Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values(), timeout=45)
    s.stop("s3", "s4")
    disk.write(0, os.urandom(4 * MIB))
    disk.flush()
    s.run("snapshot", "east:shop@two-down")

    if control:
        pass
    elif "--wait" in sys.argv:
        time.sleep(610)
    else:
        s.run("node", "remove", "east", "s4", "--force")
    time.sleep(5)

    disk.write(0, os.urandom(4 * MIB))
    disk.flush()
    is_saved, answer = s.attempt("snapshot", "east:shop@later", timeout=70)
    written = 0
    try:
        while written < 80:
            disk.write(written % 8 * MIB, os.urandom(MIB))
            written += 1
    except (OSError, NbdError):
        pass
    print(s.status("east")["problems"])
    return is_saved and written == 80, f"the guest wrote {written} of 80 MiB; snapshot: {answer}"


main(trial)
