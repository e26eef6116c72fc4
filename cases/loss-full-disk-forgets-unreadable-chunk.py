# Expected to fail: see the README's known issues.
"""An import that is acknowledged reads back, also if its node's disk was full when it found that it cannot read
one of the chunks, and the node has restarted since.

Needs cc and a mount namespace. In the control the disk has room."""

import os
import time

import bad_sectors
from sites_by_hand import main
from small_disks import own_disk, shrink_to_contents, unmounting
from verdict import enter_namespace, need, shell, until


def trial(s, control):
    data = own_disk(s, "s", 512)
    image, sectors = os.urandom(8 << 20), bad_sectors.found(s, ["s"])
    s.load("east", "first", {"vm": image})
    time.sleep(25)  # A start would read whatever the index has yet to save.
    if not control:
        shrink_to_contents(data)
    bad_sectors.spoil(sectors, bad_sectors.places_of(s, ["s"], image[:64]))
    need(lambda: not s.attempt("verify", "east:first")[0], 0, "`verify` to fail")
    s.stop("s")
    shell("mount", "-o", "remount,size=512m", data)
    s.start("s", env={"LD_PRELOAD": str(sectors.with_suffix(".so"))})
    need(lambda: s.run("gc", "east"), 60, "a cycle"), s.run("gc", "east")
    s.load("east", "second", {"vm": image})
    reads = until(lambda: s.export("east:second@one") == {"vm": image}, 10, 1)
    return bool(reads), f"the new import was acknowledged, and reads back: {bool(reads)}"


enter_namespace(own_network=False)
main(unmounting(trial))
