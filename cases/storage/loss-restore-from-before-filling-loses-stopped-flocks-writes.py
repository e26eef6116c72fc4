"""A stopped flock that nobody has changed reads back after a restore, also if its holes have filled since the backup.

West salvages a flock, writes to it, stops it and is backed up. No snapshot has those writes. The holes fill, west
collects, and is restored. In the control the backup is taken once the holes have filled."""

from holed_backup import fill_between_backups, restore_west, salvage_and_stop
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = salvage_and_stop(s)
    fill_between_backups(s)
    for _ in range(3):
        s.run("gc", "west")
    restore_west(s, "whole.json" if control else "holed.json")
    if not (images := until(lambda: s.export("west:shop"), 90, 1)):
        return False, f"nothing was written or deleted, but {s.status('west')['problems']}"
    return images["a"] == truth, "the flock was exported"


main(trial)
