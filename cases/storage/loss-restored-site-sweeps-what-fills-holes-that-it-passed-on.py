"""After a restore, nothing is swept until a paired site that was fetching has its data, also for holes that were passed on.

West salvages a flock from east and moves it on to north. East returns, west fills, and east frees its data. North is
filling from west over a capped link when west is restored to before all that, and collects. The control restores nothing."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, salvage_at_west, start_east
from salvaged import await_filling
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    cap(s, "west", "north", "100kbit")
    s.run("site", "backup", "west", "backup.json")
    images = salvage_at_west(s)
    cap(s, "west", "north", "off")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    cap(s, "west", "north", "100kbit")
    start_east(s)
    cap(s, "east", "west", "off")
    await_filling(s, "west:shop")
    collect(s, "east")
    if not control:
        s.restart_restored("west1", s.home / "backup.json")
    freed = collect(s, "west")
    cap(s, "west", "north", "off")
    s.run("site", "pair", "east", "north")
    return fills(s, "north:shop", images, freed)


main(trial)
