"""After a restore, a site still answers for the holes that it passed on, and can collect.

West salvages a flock from east, moves it on to north, deletes its own copy, and is backed up. North is down while east returns
with its snapshot, and west gathers what north lacks and collects. West is restored, and north returns. The control leaves out
the collection before the restore."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, restore, salvage_without_pages, start_east
from salvaged import MIB
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    images = salvage_without_pages(s, east_deletes=False)
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    need(lambda: s.run("rm", "west:shop", "--yes"), 30, "west to delete its copy")
    need(lambda: "'stand_in': {" in str(s.records("west", "backup.json")), 60, "a stand-in")
    s.stop("north1")
    start_east(s)
    cap(s, "east", "west", "off")
    need(lambda: s.status("west")["stored_bytes"] > 32 * MIB, 90, "west to gather the data")
    if not control:
        collect(s, "west")
    restore(s, "west", "backup.json")
    s.start("north1")
    is_filled, saw = fills(s, "north:shop", images, 0)
    if not until(lambda: s.run("gc", "west"), 20, 1):
        problems, error = s.status("west")["problems"], s.attempt("gc", "west")[1]
        return False, f"north is filled: {is_filled}; west's problems: {problems}; gc: {error}"
    return is_filled, saw


main(trial)
