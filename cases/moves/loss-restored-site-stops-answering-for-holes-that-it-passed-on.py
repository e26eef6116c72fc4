"""A source keeps what belongs in holes that were passed on, also if the two ends are not paired and the site between is restored.

West salvages a flock from east, is backed up, and moves it on to north. West is restored, and east returns.
West deletes its copy, and east collects. The control restores nothing."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, salvage_at_west, start_east
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    images = salvage_at_west(s)
    s.run("site", "backup", "west", "backup.json")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    if not control:
        s.restart_restored("west1", s.home / "backup.json")
    start_east(s)
    need(lambda: s.run("show", "west:shop")["state"] == "copy", 60, "west to hear of the move")
    need(lambda: s.attempt("rm", "west:shop", "--yes")[0], 60, "west to delete its copy")
    freed = collect(s, "east")
    cap(s, "east", "west", "off")
    s.run("site", "pair", "east", "north")
    return fills(s, "north:shop", images, freed)


main(trial)
