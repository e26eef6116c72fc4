"""A lone voter keeps its catalog if it meets a bad sector in an old entry of its log while it runs.

Needs cc. In the control no sector is bad."""

import bad_sectors
from sites_by_hand import main
from spent_entry import outlives


def trial(s, control):
    def spoil(path, offsets):
        (s.home / "spoilt").hardlink_to(path)  # So that no other file gets its inode.
        bad_sectors.spoil(sectors, [] if control else [(path, at) for at in offsets])

    sectors, library = bad_sectors.prepare(s)
    return outlives(s, spoil, {"LD_PRELOAD": str(library)})


main(trial)
