"""Collection keeps the chunks of a stalled copy whose map is in unread stretches on two owners, while the third is down.

Needs cc. In the control no sector is bad."""

import time

import bad_sectors
from one_page_copy import copy_a_part, freed_by_cycles, packs, page_offset, pair_and_probe
from sites_by_hand import main
from verdict import need

STORES = ["s1", "s2", "s3"]


def trial(s, control):
    sectors, library = bad_sectors.prepare(s)
    s.site("east", {"e": "catalog,link,storage"})
    s.site("west", {"w": "catalog,link", **dict.fromkeys(STORES, "storage")})
    pair_and_probe(s)
    s.run("rm", "west:probe", "--yes")
    for _ in range(4):
        s.run("gc", "west")
    need(lambda: s.settle("west")["stored_bytes"] == 0, 10, "an empty site")
    copy_a_part(s, 0)
    s.stop("e")
    time.sleep(3)

    s.stop(*STORES)
    pages = [(pack, page_offset(pack)) for name in STORES for pack in packs(s, name)]
    bad_sectors.spoil(sectors, [(pack, at) for pack, at in pages if at and not control])
    for name in STORES:
        (s.home / name / "data/store/index/damaged").touch()  # So that it replays its whole log.
        s.start(name, env={"LD_PRELOAD": str(library)})

    def have_caught_up():
        status = s.status("west")
        are_up = all(node["up"] and not node["catching_up"] for node in status["nodes"])
        return are_up and not status["repair_partitions"]

    need(have_caught_up, 60, "the restart")
    s.stop("s3")
    time.sleep(6)
    freed = freed_by_cycles(s)
    return freed == 0, f"cycles freed {freed} bytes"


main(trial)
