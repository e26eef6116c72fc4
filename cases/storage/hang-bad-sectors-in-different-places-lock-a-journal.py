"""A journal with a bad sector at a different place on each of its nodes is pieced together.

Needs cc. In the control those sectors read as zeros instead of giving errors."""

import os

import bad_sectors
from partitioned_sites import connect
from sites_by_hand import main
from verdict import until

STORES = ["s1", "s2", "s3"]


def trial(s, control):
    sectors, library = bad_sectors.prepare(s)
    s.found("east", "c", "catalog,link")
    s.join("east", "h", "host")
    for name in STORES:
        s.join("east", name, "storage", start=False)
        s.start(name, env={"LD_PRELOAD": str(library)})
    s.settle("east")
    s.load("east", "f", {"vm": bytes(1 << 20)})
    s.run("launch", "east:f", "--disks-only")
    disk, writes = connect(s, "east:f"), [os.urandom(1 << 16) for _ in STORES]
    for number, data in enumerate(writes):
        disk.write(number << 16, data)
        disk.flush()
    s.stop("h")
    places = []
    for name, data in zip(STORES, writes, strict=True):  # Each write keeps two good copies.
        (segment,) = (s.home / name / "data/journal").iterdir()
        at = segment.read_bytes().index(data) + 30000
        places.append(f"{segment.stat().st_ino} {at}\n")
        if control:
            with open(segment, "r+b") as file:
                os.pwrite(file.fileno(), bytes(4096), at)
    sectors.write_text("" if control else "".join(places))
    s.start("h")

    written = b"".join(writes)
    stopped = s.attempt("stop", "east:f", "--force", timeout=30)
    if stopped[0] and until(lambda: s.export("east:f")["vm"].startswith(written), 5):
        return True, "every flushed write is there"
    restored = s.attempt("restore", "east:f@one", timeout=20)[1]
    return False, f"stop: {stopped[1]}; restore: {restored}; {s.status('east')['problems']}"


main(trial)
