"""A flushed write to part of a block outlives a `restore` that runs while every copy of that block gives read errors.

Needs cc. In the control the errors end first."""

import os

import bad_sectors
from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need

AT, STORES = 1 << 20, ["s1", "s2", "s3"]


def trial(s, control):
    def write(data):
        disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), timeout=20)
        disk.write(AT, data), disk.flush(), disk.close()
        image[AT : AT + len(data)] = data

    sectors = bad_sectors.found(s, STORES)
    s.join("east", "h", "host")
    s.settle("east")
    image, block = bytearray(os.urandom(2 << 20)), os.urandom(4096)
    s.load("east", "f", {"vm": image})
    write(block)
    s.run("stop", "east:f")
    s.settle("east")
    s.stop("h"), s.start("h")  # Empties its cache.
    s.settle("east")
    bad_sectors.spoil(sectors, bad_sectors.places_of(s, STORES, block[:64]))
    write(os.urandom(512))
    print(s.attempt("stop", "east:f", "--force", timeout=40)[1])
    if control:
        sectors.unlink()
    done = need(lambda: s.run("restore", "east:f@one"), 60, "the flock to be set back")

    sectors.unlink(missing_ok=True)
    kept = f"f@{done['saved_as']}"
    if done["set_aside_as"]:
        kept = done["set_aside_as"].removeprefix("default/")
        need(lambda: s.run("stop", f"east:{kept}"), 60, "the fold")
    is_kept = need(lambda: s.export(f"east:{kept}"), 30, "the export") == {"vm": image}
    return is_kept, f"with the sectors back, {kept} {'has' if is_kept else 'lacks'} the write"


main(trial)
