# Expected to fail: With no catalog, and one storage node of three down, writes stop after about a minute. In 0.8.0 they went on, and a restore could lose them.
# Takes 2 minutes
"""With most voters down, guests write until their journal needs the catalog, as docs/failures.md says.

Of three voters, a storage node dies, and later the catalog node. In the control the catalog node lives."""

import os
import time

from nbd import NbdError
from partitioned_sites import connect
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    stores = dict.fromkeys(["s1", "s2", "s3"], "storage")
    s.site("east", {"head": "catalog,link", **stores, "h": "host"})
    need(lambda: len(s.voters("h")) == 3, 60, "three voters")
    s.load("east", "f", {"a": bytes(1 << 20)})
    s.run("launch", "east:f", "--disks-only")
    disk = connect(s, "east:f", 15)

    def write_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            disk.write(0, os.urandom(4096))
            disk.flush()
            time.sleep(0.5)

    s.stop(s.voters("h")[-1])
    write_for(10)
    if not control:
        s.stop("head")
    began = time.monotonic()
    try:
        write_for(75)
    except (OSError, NbdError) as error:
        return False, f"after {time.monotonic() - began:.0f} s a write ends with: {error}"
    return True, "writes went on"


main(trial)
