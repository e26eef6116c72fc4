"""A locked snapshot that the backup lists outlasts the restore, and the end of the pairing that brought it.

West is backed up while a copy arrives. All of it comes, it is locked, and the sites are unpaired. Then west is restored.
The control leaves them paired."""

import os
import time

from chained_sites import chain
from passed_on_holes import copy_across_backup, restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    images = {"a": os.urandom(16 << 20)}
    chain(s, "east", "west")
    s.load("east", "shop", images)
    copy_across_backup(s)
    s.run("lock", "west:shop@one", "--until", "1h")
    if not control:
        need(lambda: s.run("site", "unpair", "west", "east"), 60, "the unpairing")
    restore(s, "west", "backup.json")
    time.sleep(10)
    if not (got := until(lambda: s.export("west:shop@one", timeout=20), 40, 1)):
        return False, f"the locked snapshot is gone: {s.attempt('verify', 'west:shop@one')[1]}"
    return got == images, "the locked snapshot was exported"


main(trial)
