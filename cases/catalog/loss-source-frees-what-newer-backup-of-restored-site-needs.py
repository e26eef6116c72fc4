"""Until a restored site's first `gc`, a newer backup can still be restored, and its snapshots read back.

West salvages a flock and snapshots it. It is restored from an old backup, and then, with no `gc` there, from the newest.
East collects in between, as it does by itself. In the control the first restore is of the newest backup too."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, salvage_at_west, start_east
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    s.run("site", "backup", "west", "old.json")
    images = salvage_at_west(s)
    s.run("stop", "west:shop")
    s.run("snapshot", "west:shop@keep")
    start_east(s)
    s.run("site", "backup", "west", "new.json")
    s.restart_restored("west1", s.home / ("new.json" if control else "old.json"))
    freed = collect(s, "east")
    s.restart_restored("west1", s.home / "new.json")
    cap(s, "east", "west", "off")
    return fills(s, "west:shop@keep", images, freed)


main(trial)
