"""A salvage right after a move makes holes of the changed blocks alone, also where whole leaves of the map have changed.

West holds an earlier snapshot. One flock has changed in 3 of its leaves, which cross with the hand-over, and the other in 80, which cross
before it. East fails before their data has crossed the slow link. In the control it stays up until all has."""

import os

from partitioned_sites import jobs_end
from salvaged import BLOCK, MIB, check_export
from sites_by_hand import Sites, main

SPAN, SPANS = 4 * MIB, 80
RUN = 15 * BLOCK  # It lies between two blocks of zeros, so no chunk has both old and new blocks.
CHANGED = {"few": [0, 7, 79], "many": range(SPANS)}


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    # Every other block is zeros, which makes each leaf 19 kB long.
    base = (os.urandom(BLOCK) + bytes(BLOCK)) * (SPANS * SPAN // (2 * BLOCK))
    os.environ["FLOCKSHIFT_TIGHT"] = "1"  # So that 80 leaves are too many for a hand-over.
    s.found_pair()
    runs, jobs = {}, []
    for flock in CHANGED:
        s.load("east", flock, {"a": base})
        s.run("copy", f"east:{flock}@one", "west")
    jobs_end(s, "east")

    def changed(flock: str) -> bytearray:
        image = bytearray(base)
        for at, data in runs[flock].items():
            image[at : at + RUN] = data
        return image

    for flock, spans in CHANGED.items():
        runs[flock] = {span * SPAN + MIB: os.urandom(RUN) for span in spans}
        s.load("east", flock, {"a": changed(flock)}, "two", "--update")
    s.run("link", "cap", "east", "west", "off" if control else "100kbit")
    for flock in ("many", "few"):
        jobs.append(s.run("move", f"east:{flock}", "west", "--disks-only")["job"])
    for job in jobs if control else []:
        s.run("job", "wait", job)
    s.stop("e1")

    saw = {}
    for flock in CHANGED:
        s.attempt("salvage", f"west:{flock}", "--force")  # It is refused if all has come.
        holes = check_export(s, f"west:{flock}", changed(flock))
        unchanged = [
            (a, b) for a, b in holes if not any(at <= a and b <= at + RUN for at in runs[flock])
        ]
        saw[flock] = sum(b - a for a, b in holes), sum(b - a for a, b in unchanged)
    return not any(
        extra for _, extra in saw.values()
    ), f"bytes in holes, and in too large ones: {saw}"


main(trial)
