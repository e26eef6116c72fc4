# Takes 2 minutes
"""One flipped bit in the file of one running voter of three does not change a saved snapshot.

In the control the bit flips while that voter is stopped."""

import os
import signal

from sites_by_hand import main
from verdict import SetUpFailed, need

VOTERS = ["c0", "c1", "c2"]
# In the snapshot's record. With one bit flipped, the size is 1008576.
BEFORE, AFTER = b'"disks":[{"root":{"size":10', b"48576,"


def trial(s, control):
    def checkpoint():
        """Ordinary work, enough for checkpoints and to turn over the 4 MiB that redb caches."""
        for _ in range(100):
            s.run("snapshot", "east:wide")

    def flip():
        """Older copies of the record may lie in free pages, where a flip does nothing."""
        with open(s.home / "c1/data/catalog/catalog.redb", "r+b") as file:
            content = file.read()
            if not (count := content.count(BEFORE + AFTER)):
                raise SetUpFailed("the record is not in the file")
            at = -1
            while (at := content.find(BEFORE + AFTER, at + 1)) >= 0:
                os.pwrite(file.fileno(), b"0", at + len(BEFORE))
        print(f"flipped in {count} places")

    s.site("east", {"c0": "catalog,link", "c1": "catalog", "c2": "catalog", "s": "link,storage"})
    need(lambda: s.voters("s") == VOTERS, 30, "three voters")
    image = os.urandom(1 << 20)
    s.load("east", "f", {"vm": image})
    for n in range(20):  # Their records keep those of `wide` out of that page.
        s.load("east", f"g{n}", {"vm": os.urandom(4096)})
    s.load("east", "wide", {f"vm{n}": os.urandom(4096) for n in range(400)})
    checkpoint()
    if not control:
        flip()
    s.load("east", "e", {"vm": os.urandom(4096)})  # Its record is the next in the page.
    checkpoint()
    s.stop("c1", how=signal.SIGTERM)
    if control:
        flip()
    s.start("c1")
    s.settle("east")
    for name in ("c0", "c2"):  # Any election may make c1 lead, and this is sure to.
        s.run("node", "drain", "east", name)
        need(lambda name=name: name not in s.voters("s"), 60, "it to lose its seat")
    files = sorted(file.name for file in (s.home / "c1/data/catalog").glob("catalog*"))
    got = need(lambda: s.export("east:f@one"), 20, "an export")["vm"]
    return got == image, f"c1 has {files}, and export gave {len(got)} bytes of {len(image)}"


main(trial)
