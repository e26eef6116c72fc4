"""A snapshot that was never deleted reads back after a restore, also if it had holes in the backup and has filled since.

West salvages a flock, snapshots it and is backed up. Its holes fill, both sites collect, and west is restored. In the
control the backup is taken once the holes have filled."""

import time

from holed_backup import fill_between_backups, restore_west, salvage_and_stop
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = salvage_and_stop(s)
    s.run("snapshot", "west:shop@keep")
    fill_between_backups(s)
    time.sleep(4)
    for site in ("east", "west") * 3:
        s.run("gc", site)
    restore_west(s, "whole.json" if control else "holed.json")
    if not (images := until(lambda: s.export("west:shop@keep"), 40, 1)):
        return False, f"nothing was deleted at either site, but {s.status('west')['problems']}"
    return images["a"] == truth, "the snapshot was exported"


main(trial)
