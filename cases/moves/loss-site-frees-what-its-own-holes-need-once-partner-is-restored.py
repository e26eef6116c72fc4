"""A site keeps what it sent while it has holes that came of it, whatever the other site has forgotten.

West salvages a flock from east, writes to it, and moves it back over a capped link. While those writes still cross, west is
restored to before it had the flock, and east collects. The control restores nothing."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, restore, salvage_at_west, start_east
from salvaged import MIB, write
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    cap(s, "east", "west", "100kbit")
    s.run("site", "backup", "west", "backup.json")
    truth = bytearray(salvage_at_west(s)["a"])
    write(s, "west:shop", truth, 0, 4 * MIB)
    start_east(s)
    s.run("move", "west:shop", "east")
    if not control:
        restore(s, "west", "backup.json")
    freed = collect(s, "east")
    cap(s, "east", "west", "off")
    need(lambda: not s.run("show", "east:shop")["depends_on_source"], 90, "west's writes")
    return fills(s, "east:shop", {"a": bytes(truth)}, freed)


main(trial)
