"""With one of three storage nodes down, imports and arriving copies go on after another restarts, also if that one has a bad sector whose chunk was repaired."""

import os

import bad_sectors
from storage_site import main
from verdict import need


def trial(s, control):  # In the control no sector is bad.
    sectors = bad_sectors.found(s, ["s1", "s2", "s3"])
    s.site("west", {"w": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    image = os.urandom(2 << 20)
    s.load("west", "sent", {"vm": os.urandom(1 << 20)})
    s.load("east", "f", {"vm": image})
    places = need(lambda: bad_sectors.places_of(s, ["s1"], image[70000:70064]), 30, "s1's copy")

    def restart():
        starts = s.log("s1").count(" started ")
        s.start("s1", env={"LD_PRELOAD": str(s.home / "sectors.so")})
        need(lambda: s.log("s1").count(" started ") > starts, 60, "s1")

    s.stop("s1")
    bad_sectors.spoil(sectors, [] if control else places)
    restart()
    need(lambda: s.run("verify", "east:f@one")["copies_min"] == 3, 60, "three good copies", 1)
    s.settle("east")

    s.stop("s3", "s1")
    restart()
    job = s.run("copy", "west:sent@one", "east", "--detach")["job"]
    (s.home / "new.raw").write_bytes(os.urandom(1 << 20))
    imported, said = s.try_import("new", s.home / "new.raw", timeout=60)
    copied, _ = s.attempt("job", "wait", job, timeout=10)
    view = s.run("job", "show", job)
    return imported and copied, (
        f"import of 1 MiB: {'done' if imported else said}; copy: {view['state']}, {view['error']}"
    )


main(trial)
